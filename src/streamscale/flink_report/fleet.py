"""Turns observed Flink jobs into scenarios, replays those, and writes the fleet's report."""

from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.settings import PolicyName
from streamscale.autoscaler.utilization import BUDGET_FRACTION
from streamscale.errors import InvalidInputError
from streamscale.flink.diagnostics import ADVICE_ONLY
from streamscale.flink.options import FlinkOptions
from streamscale.flink.report import JobReport
from streamscale.flink_report.replay import FlinkReplay, JobPrediction
from streamscale.flink_report.scenario_writer import write_scenario
from streamscale.flink_report.traffic import FileTraffic, PrometheusTraffic, format_span, is_complete_history
from streamscale.scenario.reader import read_scenario
from streamscale.web.pages import render_page

_SHORT_HISTORY = "Its traffic history is too short."


class FleetReport(msgspec.Struct, kw_only=True):
    format_version: int = 2
    slot_count: int  # of all jobs, also the skipped ones
    saved_slot_count: float  # of the jobs without exclusion_reasons
    jobs: list[JobPrediction]  # those first, by their saving
    skipped_jobs: list[tuple[str, str]]  # (job, reason)
    skipped_slot_counts: dict[str, int] = {}  # by job
    warnings: list[tuple[str, str]] = []  # (job, text)

    def format_summary(self) -> str:
        lines = [
            f"{job.job}: {job.slot_count} slots today, {job.mean_slot_count:.1f} on average with autoscaling; "
            f"{job.over_target_s_per_day:.0f} s over the target and {job.rescales_per_day:.0f} rescales a day, "
            f"from {format_span(job.duration_s)} of traffic"
            for job in self.jobs
        ]
        lines += [f"{job.job}: not counted: {reason}" for job in self.jobs for reason in job.exclusion_reasons]
        lines += [f"{job}: skipped: {reason}" for job, reason in self.skipped_jobs]
        lines += [f"{job}: warning: {text}" for job, text in self.warnings]
        return "\n".join([*lines, f"Simulated saving: {self.saved_slot_count:.1f} of {self.slot_count} slots"])


async def predict_fleet(
    reports: list[JobReport],
    traffic: PrometheusTraffic | FileTraffic,
    options: FlinkOptions,
    restart_pause_s: float | None,
    output_directory: Path,
) -> FleetReport:
    paths, skipped_jobs, warnings, exclusions, skipped_slot_counts = [], [], [], [], Counter[str]()
    for report in reports:
        job = f"{report.job_name} ({report.url})"
        try:
            if not (report.detail and report.is_conclusive):
                raise InvalidInputError(report.detail.decision_reason if report.detail else " ".join(report.messages))
            curves, texts, is_complete = await traffic.load_traffic(report)
            warnings += [(job, text) for text in texts]
            paths.append(write_scenario(output_directory, report, curves, options, restart_pause_s))
            reasons = [text for text in report.detail.messages if text.startswith(ADVICE_ONLY)]
            exclusions.append(reasons if is_complete else [*reasons, _SHORT_HISTORY])
        except InvalidInputError as error:
            skipped_jobs.append((job, str(error)))
            skipped_slot_counts[job] += report.slot_count
    with ProcessPoolExecutor(mp_context=get_context("spawn")) as executor:
        replays = executor.map(partial(_replay_file, policy=options.settings.policy), paths)
        jobs = [replace(job, exclusion_reasons=reasons) for job, reasons in zip(replays, exclusions, strict=True)]
    return write_fleet_report(
        _exclude_short_histories(jobs), output_directory, skipped_jobs, skipped_slot_counts, warnings
    )


def _replay_file(path: Path, policy: PolicyName) -> JobPrediction:
    return FlinkReplay(read_scenario(path), policy).run_to_end()


def _exclude_late_job(job: JobPrediction) -> JobPrediction:
    if job.within_target >= 1 - BUDGET_FRACTION:
        return job
    reason = f"It would meet its freshness target {job.within_target:.2%} of the time, not {1 - BUDGET_FRACTION:.1%}."
    return replace(job, exclusion_reasons=[*job.exclusion_reasons, reason])


def _exclude_short_histories(jobs: list[JobPrediction]) -> list[JobPrediction]:
    """In a traffic file, the requested span is that of the longest column."""
    longest_s = max((job.duration_s for job in jobs), default=0.0)
    return [
        job
        if is_complete_history(job.duration_s, longest_s) or _SHORT_HISTORY in job.exclusion_reasons
        else replace(job, exclusion_reasons=[*job.exclusion_reasons, _SHORT_HISTORY])
        for job in jobs
    ]


def write_fleet_report(
    jobs: list[JobPrediction],
    output_directory: Path,
    skipped_jobs: Sequence[tuple[str, str]] = (),
    skipped_slot_counts: Mapping[str, int] = {},
    warnings: Sequence[tuple[str, str]] = (),
) -> FleetReport:
    jobs = list(map(_exclude_late_job, jobs))
    report = FleetReport(
        slot_count=sum(job.slot_count for job in jobs) + sum(skipped_slot_counts.values()),
        saved_slot_count=sum(job.saved_slot_count for job in jobs if not job.exclusion_reasons),
        jobs=sorted(jobs, key=lambda job: (bool(job.exclusion_reasons), -job.saved_slot_count)),
        skipped_jobs=list(skipped_jobs),
        skipped_slot_counts=dict(skipped_slot_counts),
        warnings=list(warnings),
    )
    (output_directory / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report), indent=1))
    (output_directory / "report.html").write_text(
        render_page(("table.js", "flink_report.js"), report), encoding="utf-8"
    )
    return report
