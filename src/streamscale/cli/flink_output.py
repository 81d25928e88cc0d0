"""Prints what `streamscale flink` observes and decides."""

import sys

import msgspec

from streamscale.cli.tables import format_time, print_explanation, print_history, print_text
from streamscale.errors import ClusterUnavailableError
from streamscale.flink.report import JobReport


class ReportPrinter:
    """With is_deferred, prints only each job's last report, in print_last_reports."""

    def __init__(self, urls: list[str], as_json: bool, is_deferred: bool) -> None:
        self._errors: dict[tuple[str, str | None], str] = {}  # current ones, by URL and job ID
        self._urls = urls
        self._as_json = as_json
        self._is_deferred = is_deferred
        self._job_ids: dict[str, list[str]] = {}  # by URL
        self._reports: dict[tuple[str, str], JobReport] = {}

    @property
    def has_failures(self) -> bool:
        return bool(self._errors) or len(self._job_ids) < len(self._urls)

    def handle_jobs(self, url: str, job_ids: list[str]) -> None:
        if not job_ids and self._job_ids.get(url) != []:
            print(f"streamscale: {url} has no matching job", file=sys.stderr)
        for job_id in set(self._job_ids.get(url, ())).difference(job_ids):
            self._reports.pop((url, job_id), None)
            self._errors.pop((url, job_id), None)
        self._errors.pop((url, None), None)
        self._job_ids[url] = job_ids

    def handle_report(self, report: JobReport) -> None:
        key = (report.url, report.job_id)
        previous, self._reports[key] = self._reports.get(key), report
        self._errors.pop(key, None)
        if self._is_deferred:
            self._reports[key] = msgspec.structs.replace(
                report, history=(previous.history if previous else []) + report.history
            )
        elif (
            self._as_json or report.history or not previous or _summarize_report(previous) != _summarize_report(report)
        ):
            self._print_report(report)

    def handle_error(self, url: str, job_id: str | None, message: str) -> None:
        is_new = self._errors.get((url, job_id)) != message
        self._errors[url, job_id] = message
        if not self._job_ids and len(self._errors) == len(self._urls):
            raise ClusterUnavailableError(f"no Flink cluster answered: {message}")
        if is_new:
            print(f"streamscale: {f'job {job_id}: ' if job_id else ''}{message}; retrying", file=sys.stderr)

    def get_last_reports(self) -> list[JobReport]:
        return sorted(self._reports.values(), key=lambda report: (report.url, report.job_name))

    def print_last_reports(self) -> None:
        for url in self._urls - self._job_ids.keys():
            print(f"streamscale: {url} never listed its jobs", file=sys.stderr)
        reports = self.get_last_reports()
        for report in reports:
            self._print_report(report)
        if len(reports) > 1 and not self._as_json:
            print_text(f"All {len(reports)} jobs: {_format_slots(reports)}")

    def _print_report(self, report: JobReport) -> None:
        if self._as_json:
            print(msgspec.json.encode(report).decode(), flush=True)
            return
        title = f"{report.job_name} ({report.url}, job {report.job_id})"
        if report.detail is None:
            print_text("\n".join([title, *report.messages]))
        else:
            print_text(f"{format_time(report.detail.decision_time_s or 0)} UTC  {title}")
            print_explanation(report.detail)
            cost = f" The last restart cost {report.restart_pause_s:.1f} s." if report.restart_pause_s else ""
            print_text(f"Slots: {_format_slots([report])}{cost}")
        if entries := [entry for entry in report.history if entry.action in ("rescale", "configure")]:
            print_history(entries)
        print(flush=True)


def _summarize_report(report: JobReport) -> object:
    operators = report.detail.operators if report.detail else []
    return (
        report.messages,
        report.is_conclusive,
        [(row.current_parallelism, row.recommended_parallelism) for row in operators],
    )


def _format_slots(reports: list[JobReport]) -> str:
    held_count = sum(report.slot_count for report in reports)
    recommended_count = sum(report.recommended_slot_count for report in reports)
    saved_count = held_count - recommended_count
    effect = f"saves {saved_count}" if saved_count >= 0 else f"needs {-saved_count} more"
    return f"{held_count} held, {recommended_count} recommended, which {effect}."
