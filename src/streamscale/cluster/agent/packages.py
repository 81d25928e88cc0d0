"""The packages of jobs with requirements, installed once on a node for each lock file."""

import asyncio
import os
import shutil
import signal
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from tempfile import mkdtemp

import structlog

from streamscale.cluster.agent_calls import MAX_CALL_DURATION_S, CheckPackages, Reply
from streamscale.cluster.records import decode_record
from streamscale.error_messages import get_error_message
from streamscale.errors import InvalidInputError
from streamscale.protocol.worker import JobProgram
from streamscale.storage.base import ObjectStore
from streamscale.submission import requirements
from streamscale.submission.required_modules import find_missing_modules

# An unused directory stays this long, for a rollback, and for a submission whose check has installed it.
UNUSED_TIMEOUT_S = 3600.0
RETRY_INTERVAL_S = 60.0  # of a failed installation in the background
# A submission that polls for its installation finds the failure within this time.
_FAILURE_RETENTION_S = 3.0
_NICENESS = 10

logger = structlog.get_logger()


class NodePackages:
    def __init__(self, data_directory: Path, store: ObjectStore) -> None:
        # Nothing is synced, so the files are complete only until the machine restarts.
        self._root = (
            data_directory / "streamscale-packages" / Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        )
        self._store = store
        self._program_paths: dict[str, str] | None = None  # see SetPackages; None until a controller has called
        self._is_changed = asyncio.Event()
        self._installations: dict[str, asyncio.Task[str]] = {}  # by digest; the result is an error, or ""
        self._worker_counts = Counter[Path]()
        self._used_at_s: dict[Path, float] = {}
        self._removal_lock = asyncio.Lock()

    def set_programs(self, program_paths: dict[str, str]) -> None:
        self._program_paths = program_paths
        self._is_changed.set()

    async def check_packages(self, call: CheckPackages) -> Reply:
        directories = []
        if call.lock:
            try:
                directories.append(str(await asyncio.wait_for(self._install(call.lock), MAX_CALL_DURATION_S)))
            except TimeoutError:
                return Reply(is_installing=True)
            except InvalidInputError as error:
                return Reply(str(error))
        return Reply(missing_modules=await asyncio.to_thread(find_missing_modules, call.modules, directories))

    @asynccontextmanager
    async def use_packages(self, program: JobProgram) -> AsyncIterator[str]:
        """Yield the directory of program's packages, or "" if it has no requirements."""
        if not (lock := requirements.get_lock(program)):
            yield ""
            return
        self._worker_counts[directory := await self._install(lock)] += 1
        try:
            yield str(directory)
        finally:
            self._worker_counts[directory] -= 1

    async def run_installer(self) -> None:
        """Install for the cluster's jobs, one at a time, so that a worker that moves here does not wait."""
        await asyncio.to_thread(self._remove_leftovers)
        try:
            while True:
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._is_changed.wait(), RETRY_INTERVAL_S)
                self._is_changed.clear()
                for digest, path in (self._program_paths or {}).items():
                    if not requirements.get_package_directory(self._root, digest).is_dir():
                        await self._install_program(path)
                await self._remove_unused()
        finally:
            for task in self._installations.values():
                task.cancel()

    async def _install_program(self, path: str) -> None:
        try:
            program = decode_record(await asyncio.to_thread(self._store.get, path), JobProgram)
            await self._install(requirements.get_lock(program))
        except Exception as error:
            logger.warning("cannot install a job's packages", program=path, error=get_error_message(error))

    async def _install(self, lock: bytes) -> Path:
        """The installation outlasts a cancelled call."""
        digest = requirements.compute_lock_digest(lock)
        directory = requirements.get_package_directory(self._root, digest)
        async with self._removal_lock:
            self._used_at_s[directory] = time.monotonic()
        if not directory.is_dir():
            if digest not in self._installations:
                self._installations[digest] = asyncio.create_task(self._run_installation(digest, lock, directory))
            if error := await asyncio.shield(self._installations[digest]):
                raise InvalidInputError(error)
        return directory

    async def _run_installation(self, digest: str, lock: bytes, directory: Path) -> str:
        started_s, error_text = time.monotonic(), ""
        try:
            await self._run_uv(lock, directory)
            logger.info("packages installed", digest=digest, duration_s=round(time.monotonic() - started_s, 2))
        except TimeoutError:
            error_text = f"uv did not install the job's requirements within {requirements.INSTALL_TIMEOUT_S:g} s"
        except (InvalidInputError, OSError) as error:
            error_text = get_error_message(error)
        asyncio.get_running_loop().call_later(_FAILURE_RETENTION_S, self._installations.pop, digest)
        return error_text

    async def _run_uv(self, lock: bytes, directory: Path) -> None:
        self._root.mkdir(mode=0o700, parents=True, exist_ok=True)
        staging = Path(mkdtemp(dir=self._root, prefix=f"staging-{os.getpid()}-"))
        try:
            command = await asyncio.to_thread(
                requirements.build_install_command, lock, staging, self._root / "uv-cache"
            )
            process = await asyncio.create_subprocess_exec(
                *command, cwd=staging, stdin=asyncio.subprocess.DEVNULL, stderr=asyncio.subprocess.PIPE
            )
            try:
                with suppress(OSError):
                    os.setpriority(os.PRIO_PROCESS, process.pid, _NICENESS)
                _, output = await asyncio.wait_for(process.communicate(), requirements.INSTALL_TIMEOUT_S)
            finally:
                with suppress(ProcessLookupError):
                    process.send_signal(signal.SIGKILL)
            requirements.finish_install(staging, process.returncode, output, directory)
        finally:
            await asyncio.to_thread(shutil.rmtree, staging, ignore_errors=True)

    def _remove_leftovers(self) -> None:
        """Remove what was installed before the machine restarted, and the installations that a crash interrupted."""
        for path in [*self._root.parent.glob("*"), *self._root.glob("staging-*")]:
            if path != self._root and not path.name.startswith(f"staging-{os.getpid()}-"):
                shutil.rmtree(path, ignore_errors=True)

    async def _remove_unused(self) -> None:
        if self._program_paths is None or self._installations:
            return
        now_s = time.monotonic()
        used = {requirements.get_package_directory(self._root, digest) for digest in self._program_paths}
        self._used_at_s |= dict.fromkeys(used.union(+self._worker_counts), now_s)
        directories = [path for path in self._root.glob("*") if path.name != "uv-cache"]
        if unused := [
            path for path in directories if now_s - self._used_at_s.setdefault(path, now_s) > UNUSED_TIMEOUT_S
        ]:
            async with self._removal_lock:
                # The installed files are hard links or copies, so they do not need uv's cache.
                for path in [*unused, self._root / "uv-cache"]:
                    with suppress(OSError):
                        removed = path.rename(self._root / f"staging-removed-{path.name}")
                        await asyncio.to_thread(shutil.rmtree, removed, ignore_errors=True)
