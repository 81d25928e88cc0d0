"""A worker's profile, as it travels through its agent and a controller to `streamscale profile`."""

from typing import Annotated

import msgspec

PROFILE_PREFIX = b"P"  # of the request on a worker's port
MAX_PROFILE_DURATION_S = 1.5  # A longer profile is the sum of several, so that no role keeps state for it.


class ProfileRequest(msgspec.Struct, forbid_unknown_fields=True):
    duration_s: Annotated[float, msgspec.Meta(gt=0, le=MAX_PROFILE_DURATION_S)]
    node_id: str | None = None  # None selects a sample of the job's nodes


class StackFrame(msgspec.Struct, frozen=True, array_like=True):
    file_name: str
    line_number: int
    function: str
    is_job_code: bool


class StackTime(msgspec.Struct):
    operator: str  # empty between operators
    frames: tuple[StackFrame, ...]  # outermost first
    time_s: float


class Profile(msgspec.Struct):
    worker_count: int = 0
    idle_s: float = 0.0
    stacks: list[StackTime] = []


def merge_profiles(profiles: list[Profile]) -> Profile:
    times_s: dict[tuple[str, tuple[StackFrame, ...]], float] = {}
    for stack in (stack for profile in profiles for stack in profile.stacks):
        times_s[stack.operator, stack.frames] = times_s.get((stack.operator, stack.frames), 0.0) + stack.time_s
    stacks = sorted((StackTime(*key, time_s) for key, time_s in times_s.items()), key=lambda stack: -stack.time_s)
    return Profile(sum(each.worker_count for each in profiles), sum(each.idle_s for each in profiles), stacks)
