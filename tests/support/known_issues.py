"""The entries of docs/known-issues.md."""

import re
from pathlib import Path

PAGE_PATH = Path(__file__).resolve().parents[2] / "docs" / "known-issues.md"


def read_known_issue_titles():
    """Return the title of each entry of the form `- **Title.** Description`, up to the page's next heading."""
    section = PAGE_PATH.read_text().partition("\n## ")[0]
    return re.findall(r"^- \*\*(.+?)\.\*\*", section, re.MULTILINE)
