"""The entries of the README's "Known issues" section."""

import re
from pathlib import Path

README_PATH = Path(__file__).resolve().parents[2] / "README.md"


def read_known_issue_titles():
    """Return the title of each entry of the form `- **Title.** Description`."""
    section = README_PATH.read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    return re.findall(r"^- \*\*(.+?)\.\*\*", section, re.MULTILINE)
