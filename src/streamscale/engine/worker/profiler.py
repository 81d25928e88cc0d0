"""Samples the stack of a worker's main thread on request. It costs nothing at other times."""

import asyncio
import random
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from types import CodeType, FrameType

import msgspec

from streamscale.protocol.profiles import PROFILE_PREFIX, Profile, ProfileRequest, StackFrame, StackTime, merge_profiles
from streamscale.transport.connection import Connection

_MEAN_INTERVAL_S = 0.01
_MAX_FRAME_COUNT = 64


class Profiler:
    def __init__(self, get_operator: Callable[[], str], idle_code: CodeType, job_paths: tuple[str, ...]) -> None:
        """The worker is idle while idle_code is the innermost frame. The job's own files start with job_paths."""
        self._get_operator = get_operator
        self._idle_code = idle_code
        self._job_paths = job_paths
        self._generator = random.Random()  # The job may depend on the sequence of the global one.

    def handle_request(self, connection: Connection, frame: bytearray) -> None:
        """Call it on the I/O thread."""
        request = msgspec.msgpack.decode(frame[len(PROFILE_PREFIX) :], type=ProfileRequest)
        loop = asyncio.get_running_loop()

        def send_profile() -> None:
            loop.call_soon_threadsafe(connection.send, [msgspec.msgpack.encode(self._take_samples(request.duration_s))])

        threading.Thread(target=send_profile, name="profiler", daemon=True).start()

    def _take_samples(self, duration_s: float) -> Profile:
        """A sample stands for the time since the previous one, because a call that holds the GIL delays it."""
        profile, sampled_at_s, thread_id = Profile(worker_count=1), time.monotonic(), threading.main_thread().ident or 0
        end_s = sampled_at_s + duration_s
        while sampled_at_s < end_s:
            time.sleep(self._generator.uniform(0, 2 * _MEAN_INTERVAL_S))  # Epochs are periodic.
            operator, frame, now_s = self._get_operator(), sys._current_frames()[thread_id], time.monotonic()
            if frame.f_code is self._idle_code:
                profile.idle_s += now_s - sampled_at_s
            else:
                profile.stacks.append(StackTime(operator, self._describe_stack(frame), now_s - sampled_at_s))
            sampled_at_s = now_s
        return merge_profiles([profile])

    def _describe_stack(self, innermost: FrameType) -> tuple[StackFrame, ...]:
        frames: list[StackFrame] = []
        frame: FrameType | None = innermost
        while frame and frame.f_code is not self._idle_code and len(frames) < _MAX_FRAME_COUNT:
            code = frame.f_code
            is_job_code = code.co_filename.startswith(self._job_paths)
            name = Path(code.co_filename).name if is_job_code else str(frame.f_globals.get("__name__"))
            frames.append(StackFrame(name, frame.f_lineno or 0, code.co_qualname, is_job_code))
            frame = frame.f_back
        return tuple(reversed(frames))
