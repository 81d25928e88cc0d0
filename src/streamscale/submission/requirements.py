"""A job's own packages: its lock file, and the directory into which uv installs them. See journal/teams.md."""

import hashlib
import os
import re
import site
import subprocess
import sys
from contextlib import suppress
from importlib import metadata
from pathlib import Path
from tempfile import TemporaryDirectory

from streamscale.errors import InvalidInputError
from streamscale.protocol.worker import JobProgram
from streamscale.redaction import mark_private

# The lock file is stored among JobProgram.files, which have no other hidden ones.
LOCK_FILE_NAME = ".requirements.lock"
MAX_LOCK_BYTES = 1 << 20
INSTALL_TIMEOUT_S = 900.0
_MAX_ERROR_CHARACTERS = 2000
_PINNED_REQUIREMENT = re.compile(
    r"(?P<name>[A-Za-z0-9][\w.-]*) ?(\[[^\]]*\])? ?(===? ?[\w.!+-]+|@ ?\w[\w+]*://\S+)( ?;.*| --hash.*)?"
)
_ALLOWED_OPTION = re.compile(
    r"--no-index|--(only|no)-binary[ =]\S+|(-i|-f|--(extra-)?index-url|--find-links)[ =](/|\$\{|\w+://).*"
)


def read_lock_file(path: Path) -> bytes:
    """Return its lines without comments and layout, so that changing those does not restart a job."""
    try:
        if (size_bytes := path.stat().st_size) > MAX_LOCK_BYTES:
            raise InvalidInputError(f"lock file {path} has {size_bytes} bytes; the limit is {MAX_LOCK_BYTES}")
        text = path.read_text("utf-8-sig")
    except (OSError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"cannot read lock file {path}: {error}") from error
    text = re.sub(r"(^|[ \t])#.*", "", text, flags=re.MULTILINE).replace("\\\n", " ")
    lines = [" ".join(words) for line in text.splitlines() if (words := line.split())]
    for line in lines:
        pinned = _PINNED_REQUIREMENT.fullmatch(line)
        if not (pinned or _ALLOWED_OPTION.fullmatch(line)):
            raise InvalidInputError(
                f"lock file {path} has {line[:100]!r}; expected NAME==VERSION, NAME @ URL, or an index with an "
                "absolute location. Create it with `uv pip compile`, or with `uv export --no-emit-project`"
            )
        if pinned and pinned["name"].lower() == "streamscale":
            raise InvalidInputError(
                f"lock file {path} pins streamscale, which the nodes supply; pass --no-emit-package streamscale to uv"
            )
    return "".join(f"{line}\n" for line in lines).encode()


def get_lock(program: JobProgram) -> bytes:
    """Return b"" for a job without requirements."""
    return program.files.get(LOCK_FILE_NAME, b"")


def compute_lock_digest(lock: bytes) -> str:
    return hashlib.sha256(lock).hexdigest()[:32] if lock else ""


def get_package_directory(root: Path, digest: str) -> Path:
    """It exists only once it is complete. Another release has other constraints, and another Python other wheels."""
    return root / f"{digest}-{sys.implementation.cache_tag}-{metadata.version('streamscale')}"


def build_install_command(lock: bytes, staging_directory: Path, cache_directory: Path) -> list[str]:
    """Return a command, to be run in staging_directory, whose result finish_install takes."""
    import uv

    # The job's version of a package that the engine uses replaces the node's, so it must suit the engine too.
    constraints = [each for each in metadata.requires("streamscale") or () if "extra ==" not in each]
    (staging_directory / "streamscale-constraints.txt").write_text("\n".join(constraints))
    (staging_directory / "requirements.txt").write_bytes(lock)
    (staging_directory / "packages").mkdir()
    return [
        *(uv.find_uv_bin(), "pip", "install", "--quiet", "--color=never", "--no-deps", "--compile-bytecode"),
        *(f"--python={sys.executable}", f"--cache-dir={cache_directory}", "--target=packages"),
        *("--requirements=requirements.txt", "--constraints=streamscale-constraints.txt"),
    ]


def finish_install(staging_directory: Path, exit_status: int | None, output: bytes, directory: Path) -> None:
    if exit_status != 0:
        text = output.decode(errors="replace").strip()[-_MAX_ERROR_CHARACTERS:]
        raise InvalidInputError(f"uv cannot install the job's requirements: {mark_private(text)}")
    try:
        (staging_directory / "packages").rename(directory)
    except OSError:
        if not directory.is_dir():  # Otherwise another process has installed the same lock file.
            raise


def install_for_client(lock: bytes) -> Path:
    """Install into the user's cache directory, unless that has the packages already, and return their directory."""
    root = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "streamscale", "packages").absolute()
    if (directory := get_package_directory(root, compute_lock_digest(lock))).is_dir():
        return directory
    try:
        root.mkdir(mode=0o700, parents=True, exist_ok=True)
        with TemporaryDirectory(dir=root, prefix="staging-") as staging:
            command = build_install_command(lock, Path(staging), root / "uv-cache")
            result = subprocess.run(command, cwd=staging, capture_output=True, timeout=INSTALL_TIMEOUT_S, check=False)
            finish_install(Path(staging), result.returncode, result.stderr, directory)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise InvalidInputError(f"cannot install the job's requirements in {root}: {error}") from error
    return directory


def build_process_environment(directory: Path) -> dict[str, str]:
    """Return the variables of a Python process that prefers the packages in directory from its start."""
    return os.environ | {"PYTHONPATH": os.pathsep.join(filter(None, [str(directory), os.environ.get("PYTHONPATH")]))}


def needs_new_process(directory: Path) -> bool:
    """Return whether directory has another version of a package that this process may have imported."""
    if str(directory) in os.environ.get("PYTHONPATH", "").split(os.pathsep):
        return False
    if sys.modules.keys().isdisjoint(name.partition(".")[0] for name in os.listdir(directory)):
        return False
    installed = {path.stem.lower() for entry in sys.path for path in Path(entry).glob("*.dist-info")}
    different = {path.stem.lower() for path in directory.glob("*.dist-info")} - installed
    return not {name.partition("-")[0] for name in different}.isdisjoint(name.partition("-")[0] for name in installed)


def activate_packages(directory: Path) -> None:
    with suppress(ValueError):
        sys.path.remove(str(directory))
    sys.path.insert(0, str(directory))
    site.addsitedir(str(directory))  # for its .pth files
