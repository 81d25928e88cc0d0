"""Turns observed Flink jobs into scenarios, replays those, and writes the fleet's report."""

from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import msgspec

from streamscale.autoscaler.settings import PolicyName
from streamscale.errors import InvalidInputError
from streamscale.flink.options import FlinkOptions
from streamscale.flink.report import JobReport
from streamscale.flink_report.replay import FlinkReplay, JobPrediction
from streamscale.flink_report.scenario_writer import write_scenario
from streamscale.flink_report.traffic import FileTraffic, PrometheusTraffic, format_span
from streamscale.scenario.reader import read_scenario
from streamscale.web.pages import render_page


class FleetReport(msgspec.Struct, kw_only=True):
    format_version: int = 1
    slot_count: int
    saved_slot_count: float
    jobs: list[JobPrediction]  # largest saving first
    skipped_jobs: list[tuple[str, str]]  # (job, reason)
    warnings: list[tuple[str, str]] = []  # (job, text)

    def format_summary(self) -> str:
        lines = [
            f"{job.job}: {job.slot_count} slots today, {job.mean_slot_count:.1f} on average with autoscaling; "
            f"{job.over_target_s_per_day:.0f} s over the target and {job.rescales_per_day:.0f} rescales a day, "
            f"from {format_span(job.duration_s)} of traffic"
            for job in self.jobs
        ]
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
    paths, skipped_jobs, warnings = [], [], []
    for report in reports:
        job = f"{report.job_name} ({report.url})"
        try:
            if not (report.detail and report.is_conclusive):
                raise InvalidInputError(report.detail.decision_reason if report.detail else " ".join(report.messages))
            curves, texts = await traffic.load_traffic(report)
            warnings += [(job, text) for text in texts]
            paths.append(write_scenario(output_directory, report, curves, options, restart_pause_s))
        except InvalidInputError as error:
            skipped_jobs.append((job, str(error)))
    with ProcessPoolExecutor(mp_context=get_context("spawn")) as executor:
        replays = executor.map(partial(_replay_file, policy=options.settings.policy), paths)
        return write_fleet_report(list(replays), output_directory, skipped_jobs, warnings)


def _replay_file(path: Path, policy: PolicyName) -> JobPrediction:
    return FlinkReplay(read_scenario(path), policy).run_to_end()


def write_fleet_report(
    jobs: list[JobPrediction],
    output_directory: Path,
    skipped_jobs: Sequence[tuple[str, str]] = (),
    warnings: Sequence[tuple[str, str]] = (),
) -> FleetReport:
    report = FleetReport(
        slot_count=sum(job.slot_count for job in jobs),
        saved_slot_count=sum(job.saved_slot_count for job in jobs),
        jobs=sorted(jobs, key=lambda job: -job.saved_slot_count),
        skipped_jobs=list(skipped_jobs),
        warnings=list(warnings),
    )
    (output_directory / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report), indent=1))
    (output_directory / "report.html").write_text(render_page(("flink_report.js",), report), encoding="utf-8")
    return report
