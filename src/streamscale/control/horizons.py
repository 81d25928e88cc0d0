"""For how long an observed condition is expected to last: as long as it has lasted."""

from dataclasses import dataclass

# A condition for which no move paid is examined again after an eighth of its horizon, but at least this often.
MAX_RETRY_INTERVAL_S = 30.0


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

    def observe_condition(self, subject: str, severity: float, now_s: float) -> float:
        """Return the time in which severity would cost what the condition has cost so far, or 0 during a back-off."""
        episode = self._episodes.get(subject) or self._episodes.setdefault(subject, _Episode(now_s, severity, severity))
        episode.cost += severity * (now_s - episode.observed_at_s)
        episode.observed_at_s, episode.severity = now_s, severity
        return episode.cost / severity if severity > 0 and episode.cost >= episode.retry_cost else 0.0

    def back_off(self, subject: str) -> None:
        """The back-off ends sooner if the condition gets worse."""
        episode = self._episodes[subject]
        episode.retry_cost = episode.cost + min(episode.cost / 8, episode.severity * MAX_RETRY_INTERVAL_S)

    def end_back_offs(self) -> None:
        for episode in self._episodes.values():
            episode.retry_cost = 0.0

    def remove_ended_conditions(self, now_s: float) -> None:
        self._episodes = {key: episode for key, episode in self._episodes.items() if episode.observed_at_s == now_s}
