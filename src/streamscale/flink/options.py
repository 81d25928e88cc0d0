"""The options of `streamscale flink` that apply to every attached job."""

import math
from dataclasses import dataclass, field
from pathlib import Path

from streamscale.autoscaler.settings import JobSettings


@dataclass(frozen=True, kw_only=True)
class FlinkOptions:
    state_directory: Path
    settings: JobSettings = field(default_factory=JobSettings)
    apply: bool = False
    is_sole_autoscaler: bool = False  # the user confirms that the Kubernetes operator's autoscaler is disabled
    job_filters: tuple[str, ...] = ()  # Flink job names or IDs; empty selects every job
    interval_s: float = 5.0
    rescale_timeout_s: float = 300.0
    taskmanager_disk_bytes: float = math.inf
    # The slots that a cluster which starts TaskManagers on demand can reach. Otherwise, the registered ones.
    max_slot_count: int = 0
    time_scale: float = 1.0
