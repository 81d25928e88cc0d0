"""Selects, among the Prometheus series of one job name, those of the observed deployment. No I/O."""

from collections import defaultdict

from streamscale.scenario.curve_file import PrometheusSeries

# Labels that scrape configurations commonly add, and that all TaskManagers of a deployment share.
DEPLOYMENT_LABELS = (
    "cluster",
    "env",
    "environment",
    "k8s_namespace_name",
    "kubernetes_namespace",
    "namespace",
    "region",
)
# A rate over one step extends a series by that step, and a scrape can be late.
_OVERLAP_STEP_COUNT = 2
# Two deployments that no label separates have twice the observed rate.
_MAX_RATE_RATIO = 1.5


def select_deployment(
    all_series: list[PrometheusSeries], job_id: str, observed_rate: float, step_s: float
) -> tuple[list[tuple[float, str]], str]:
    """Return the samples of the job and of its earlier job IDs, and a warning if they may be another deployment's."""
    if not all_series:
        raise ValueError("the response has no series")
    overlap_s = _OVERLAP_STEP_COUNT * step_s
    candidates = [each for each in all_series if each.metric.get("job_id") == job_id] or all_series
    latest_s = max(map(_get_end_s, candidates))
    candidates = [each for each in candidates if _get_end_s(each) >= latest_s - overlap_s]
    current = min(candidates, key=lambda each: abs(_get_latest_rate(each) - observed_rate))
    selected, labels = [current], _format_labels(current)
    for series in sorted(all_series, key=_get_end_s, reverse=True):
        is_earlier = _get_end_s(series) < min(latest_s, selected[-1].values[0][0] + overlap_s)
        if series is not current and is_earlier and _format_labels(series) == labels:
            selected.append(series)
    rates = defaultdict[float, float](float)
    for series in selected:
        for time_s, value in series.values:
            rates[time_s] += float(value)
    warning = ""
    if len(candidates) > 1:
        warning = f"{len(candidates)} deployments match; {{{labels}}} was replayed, whose rate is closest to the job's"
    elif _get_latest_rate(current) > _MAX_RATE_RATIO * observed_rate:
        warning = f"Prometheus has {_get_latest_rate(current):.0f} events/s, but the job reads {observed_rate:.0f}"
    samples = [(time_s, repr(rate)) for time_s, rate in sorted(rates.items())]
    return samples, warning and f"{warning}. Use --query to select one deployment"


def _get_end_s(series: PrometheusSeries) -> float:
    return series.values[-1][0]


def _get_latest_rate(series: PrometheusSeries) -> float:
    return float(series.values[-1][1])


def _format_labels(series: PrometheusSeries) -> str:
    return ",".join(f'{name}="{series.metric[name]}"' for name in DEPLOYMENT_LABELS if name in series.metric)
