"""For how long an observed condition is expected to last: as long as it has lasted."""

from dataclasses import dataclass

# A move that did not pay, fit or complete is tried again at least this often.
MAX_RETRY_INTERVAL_S = 60.0
# On a large, full cluster thousands of searches would fail. A cycle stops after this many of one kind.
MAX_FAILED_SEARCH_COUNT = 16


@dataclass(slots=True)
class _Episode:
    observed_at_s: float
    cost: float  # the integral of its severity, whose first sample counts for a second
    severity: float
    retry_cost: float = 0.0


class Horizons:
    """Tracks one kind of condition for several subjects. A condition that is not observed in a cycle has ended."""

    def __init__(self) -> None:
        self._episodes: dict[str, _Episode] = {}
        self._back_off_count = 0  # in this cycle
        self._postponed: set[str] = set()  # subjects that were due after the limit; they go first
        self._is_resuming = False  # this cycle began with postponed subjects

    def observe_condition(self, subject: str, severity: float, now_s: float) -> float:
        """Return the time in which severity would cost what the condition has cost so far, or 0 during a back-off."""
        episode = self._episodes.get(subject) or self._episodes.setdefault(subject, _Episode(now_s, severity, severity))
        episode.cost += severity * (now_s - episode.observed_at_s)
        episode.observed_at_s, episode.severity = now_s, severity
        is_due, is_first = severity > 0 and episode.cost >= episode.retry_cost, subject in self._postponed
        if is_due and self._back_off_count >= MAX_FAILED_SEARCH_COUNT:
            if is_first or not self._is_resuming:
                self._postponed.add(subject)
            return 0.0
        self._postponed.discard(subject)
        # A subject that has not failed yet is not made to wait for those that have.
        may_search = is_first or not self._is_resuming or not episode.retry_cost
        return episode.cost / severity if is_due and may_search else 0.0

    def back_off(self, subject: str) -> None:
        """The back-off lasts an eighth of the horizon, and ends sooner if the condition gets worse."""
        episode, self._back_off_count = self._episodes[subject], self._back_off_count + 1
        episode.retry_cost = episode.cost + min(episode.cost / 8, episode.severity * MAX_RETRY_INTERVAL_S)

    def end_back_offs(self) -> None:
        for episode in self._episodes.values():
            episode.retry_cost = 0.0

    def remove_ended_conditions(self, now_s: float) -> None:
        self._episodes = {key: episode for key, episode in self._episodes.items() if episode.observed_at_s == now_s}
        self._postponed &= self._episodes.keys()
        self._back_off_count, self._is_resuming = 0, bool(self._postponed)
