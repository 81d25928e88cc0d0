"""Builds the dashboard and report.html, each as one document that loads nothing else."""

import base64
import hashlib
from importlib.resources import files
from pathlib import Path
from string import Template

import msgspec

SHARED_SCRIPTS = ("elements.js", "charts.js")


def render_dashboard() -> str:
    return render_page(("graph.js", "table.js", "pages.js", "dashboard.js"), None)


def write_report_html(report: object, path: Path, freshness_target_s: float) -> None:
    """Write the charts and figures of report, which is the content of report.json, to path."""
    data = {"report": report, "freshness_target_s": freshness_target_s}
    path.write_text(render_page(("report.js",), data), encoding="utf-8")


def render_page(script_names: tuple[str, ...], data: object) -> str:
    script = "\n".join(_read_asset(name) for name in SHARED_SCRIPTS + script_names)
    style = _read_asset("style.css")
    return Template(_read_asset("page.html")).substitute(
        script=script,
        script_hash=_compute_policy_hash(script),
        style=style,
        style_hash=_compute_policy_hash(style),
        # Without "<", no string in data can end its script element.
        data=msgspec.json.encode(data).decode().replace("<", "\\u003c"),
    )


def _read_asset(name: str) -> str:
    return (files("streamscale.web") / "static" / name).read_text(encoding="utf-8")


def _compute_policy_hash(content: str) -> str:
    return f"sha256-{base64.b64encode(hashlib.sha256(content.encode()).digest()).decode()}"
