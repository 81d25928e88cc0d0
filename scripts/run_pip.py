"""Runs pip from its wheel on PyPI, for a Python that has no ensurepip module."""

import html
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from urllib.parse import urljoin
from urllib.request import urlopen, urlretrieve

WHEEL_NAME = "pip-25.2-py3-none-any.whl"


def run_pip(arguments: list[str]) -> int:
    index_url = os.environ.get("PIP_INDEX_URL", "https://pypi.org/simple").rstrip("/") + "/pip/"
    with urlopen(index_url) as response:
        link = re.findall(rf'href="([^"]*{re.escape(WHEEL_NAME)}[^"]*)"', response.read().decode())[0]
    with tempfile.TemporaryDirectory() as directory:
        wheel = Path(directory, WHEEL_NAME)
        urlretrieve(urljoin(index_url, html.unescape(link)), wheel)
        return subprocess.call([sys.executable, wheel / "pip", *arguments])


if __name__ == "__main__":
    sys.exit(run_pip(sys.argv[1:]))
