"""Estimates the loads of one forward group's key groups from noisy record counts. No I/O."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from streamscale.protocol.worker import KeyGroupLoad

# Applied at each report, so the two averages cover about the last 300 s and 20 s, across rescales too.
_DECAYS = np.array([0.99, 0.85], np.float32)
# Below this share of the variance, noise is ignored, so that key groups without keys keep a load of 0.
_MIN_NOISE_SHARE = 0.1


class KeyGroupLoadEstimate:
    def __init__(self, key_group_count: int) -> None:
        self.state_bytes = np.zeros(key_group_count, np.int64)
        # One row or element for each of _DECAYS.
        self._counts = np.zeros((len(_DECAYS), key_group_count), np.float32)
        self._noise_variances = np.zeros(len(_DECAYS))  # of a key group's count, for Poisson arrivals

    def add_report(self, report: KeyGroupLoad) -> None:
        key_groups, record_counts = np.frombuffer(report.key_groups, "<u2"), np.frombuffer(report.record_counts, "<f4")
        self._counts *= _DECAYS[:, None]
        # After a shift, two workers report the same key group.
        self._counts += np.bincount(key_groups, record_counts, len(self.state_bytes))
        self._noise_variances *= _DECAYS**2
        self._noise_variances += record_counts.sum() / len(self.state_bytes)
        sizes = np.frombuffer(report.state_bytes, "<i8")
        self.state_bytes = np.bincount(key_groups, sizes, len(self.state_bytes)).astype(np.int64)

    def update_sizes(self, report: KeyGroupLoad) -> None:
        """Replace the sizes of the key groups in report. Callers may still hold the previous array."""
        self.state_bytes = self.state_bytes.copy()
        self.state_bytes[np.frombuffer(report.key_groups, "<u2")] = np.frombuffer(report.state_bytes, "<i8")

    def get_recent_counts(self) -> NDArray[Any]:
        return np.array(self._counts[-1])

    def estimate_loads(self) -> NDArray[Any]:
        """Return the recent counts without noise. Sizes predict the long average, which predicts the recent one."""
        loads: NDArray[Any] = self.state_bytes
        for counts, noise_variance in zip(self._counts.copy(), self._noise_variances.tolist(), strict=True):
            loads = _remove_sampling_noise(counts, loads, noise_variance)
        return loads


def _remove_sampling_noise(counts: NDArray[Any], predictors: NDArray[Any], noise_variance: float) -> NDArray[Any]:
    """Shrink counts towards their regression on predictors, as far as chance explains the difference.

    Raw counts of few records leave subtasks unequal. So does their mean, since moves select key groups by size.
    """
    if not (mean := float(counts.mean())):
        return counts
    deviations = predictors / (predictors.mean() or 1) - bool(predictors.any())
    slope = np.clip(counts @ deviations / (deviations @ deviations or 1), 0, mean)
    residuals = counts - mean - slope * deviations
    noise_share = noise_variance / max(float(residuals.var()), noise_variance, 1e-30)
    return counts if noise_share < _MIN_NOISE_SHARE else np.maximum(counts - noise_share * residuals, 0)
