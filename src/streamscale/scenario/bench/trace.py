"""One job's commits, with the times at which a reader outside the engine first saw them."""

import math

import numpy as np

from streamscale.checkpoint.manifest import JobCommit, RescaleRecord
from streamscale.graph.assignment import get_node_ids
from streamscale.scenario.checker.job_checker import SourcePositions
from streamscale.scenario.checker.log_checker import CheckpointDigest, digest_checkpoint
from streamscale.scenario.checker.ownership import count_shared_key_groups
from streamscale.scenario.curve import Floats
from streamscale.scenario.keys import Integers
from streamscale.scenario.model import ScenarioJob
from streamscale.scenario.traffic import AppendLog


class JobTrace:
    """One thread adds commits while another reads. Times are seconds from the start of the run."""

    def __init__(self, job: ScenarioJob, duration_s: float) -> None:
        self.job = job
        self.checkpoints: list[CheckpointDigest] = []
        self.parallelisms: list[dict[str, int]] = []  # of each deployment, by forward group
        self.node_ids: list[tuple[float, set[str]]] = []  # of each deployment, with its Unix time
        # Of each commit that advanced an offset: the Unix times at which its checkpoint began and was submitted.
        self.checkpoint_times_s: list[tuple[float, float]] = []
        self.rescales: dict[str, RescaleRecord] = {}
        self.shared_key_group_count = 0
        self._duration_s = duration_s
        self._positions = SourcePositions(job)
        # (time, each source's committed offsets) at the start, and of each commit that advanced an offset.
        self._advances = [(-math.inf, self._copy_offsets())]
        self.rebuild_logs()

    def rebuild_logs(self) -> None:
        """Call it after a during_rescale event has fired."""
        self.logs = {name: AppendLog(source, self._duration_s) for name, source in self.job.sources.items()}

    def add_commit(self, commit: JobCommit, time_s: float) -> None:
        if commit.rescale:
            self.rescales[commit.rescale.rescale_id] = commit.rescale
        if commit.deployment and commit.deployment.assignment.placement:
            self.parallelisms.append(commit.deployment.assignment.get_parallelism())
            self.node_ids.append((commit.time_s, get_node_ids(commit.deployment.assignment.placement)))
        if commit.checkpoint:
            self.checkpoints.append(digest_checkpoint(commit.checkpoint))
            self.shared_key_group_count += count_shared_key_groups(commit.checkpoint)
            self._positions.apply_checkpoint(commit.checkpoint)
            offsets = self._copy_offsets()
            if any((offsets[name] != previous).any() for name, previous in self._advances[-1][1].items()):
                self.checkpoint_times_s.append((commit.checkpoint.cut_time_s, commit.time_s))
                self._advances.append((time_s, offsets))

    def count_appended(self, time_s: float) -> int:
        return sum(int(log.get_end_offsets(time_s).sum()) for log in self.logs.values())

    def count_covered(self, time_s: float = math.inf) -> int:
        offsets = next(offsets for seen_s, offsets in reversed(self._advances) if seen_s <= time_s)
        return sum(int(source_offsets.sum()) for source_offsets in offsets.values())

    def get_current_freshness_s(self, time_s: float) -> float:
        return max(0.0, time_s - float(self._get_oldest_uncovered_times(self._advances[-1:])[0]))

    def sample_freshness(self, times_s: Floats) -> Floats:
        advances = self._advances[:]
        indexes = np.searchsorted([seen_s for seen_s, _ in advances], times_s, "right") - 1
        return np.maximum(0, times_s - self._get_oldest_uncovered_times(advances)[indexes])

    def get_commit_times(self) -> tuple[Floats, Floats]:
        """For each of checkpoint_times_s, return the oldest uncovered event's append time, and when it was seen."""
        advances = self._advances[:]
        return self._get_oldest_uncovered_times(advances)[:-1], np.array([seen_s for seen_s, _ in advances[1:]])

    def get_commit_gaps(self, end_s: float) -> tuple[Floats, Floats]:
        """Return the start and end of each gap between commits that advance the source position.

        If nothing was left to process after a commit, the gap starts when the next event is appended.
        If events remain uncovered, the last gap lasts until end_s.
        """
        advances = self._advances[:]
        seen_s = np.array([seen_s for seen_s, _ in advances])
        starts_s, ends_s = np.maximum(seen_s, self._get_oldest_uncovered_times(advances)), np.append(seen_s[1:], end_s)
        return starts_s[starts_s < ends_s], ends_s[starts_s < ends_s]

    def _copy_offsets(self) -> dict[str, Integers]:
        return {name: np.array(offsets, np.int64) for name, offsets in self._positions.offsets.items()}

    def _get_oldest_uncovered_times(self, advances: list[tuple[float, dict[str, Integers]]]) -> Floats:
        oldest_s = np.full(len(advances), math.inf)
        for name, log in self.logs.items():
            offsets = np.array([offsets[name] for _, offsets in advances])
            partitions = np.broadcast_to(np.arange(offsets.shape[1]), offsets.shape)
            oldest_s = np.minimum(oldest_s, log.get_append_times(partitions, offsets).min(axis=1))
        return oldest_s
