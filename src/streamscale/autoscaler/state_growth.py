"""Estimates how fast a forward group's state grows."""

import msgspec


class StateGrowth(msgspec.Struct, frozen=True, gc=False):
    time_s: float = 0.0
    state_bytes: int = 0
    bytes_per_s: float = 0.0  # smoothed

    def add_size(self, time_s: float, state_bytes: int, is_new_execution: bool, smoothing_s: float) -> "StateGrowth":
        # State that is restored or preloaded appears at once.
        if is_new_execution or not self.state_bytes:
            return StateGrowth(time_s, state_bytes, self.bytes_per_s)
        added_bytes = smoothing_s * self.bytes_per_s + state_bytes - self.state_bytes
        return StateGrowth(time_s, state_bytes, added_bytes / (smoothing_s + max(time_s - self.time_s, 0.0)))

    def predict_bytes(self, horizon_s: float) -> int:
        return self.state_bytes + int(max(self.bytes_per_s, 0.0) * horizon_s)
