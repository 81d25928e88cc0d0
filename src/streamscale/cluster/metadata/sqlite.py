"""The metadata store of one machine: a SQLite database that several processes share.

A lease is renewed by touching a file, not by a transaction: a process that is paused inside a write
transaction blocks every other writer, so periodic work must not take the write lock.
"""

import asyncio
import fcntl
import os
import sqlite3
import time
from collections.abc import AsyncGenerator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import TypeVar

from streamscale.cluster.metadata.base import (
    ABSENT_REVISION,
    REQUEST_TIMEOUT_S,
    Changes,
    Entry,
    LeaseExpiredError,
    MetadataStore,
    MetadataUnavailableError,
)
from streamscale.errors import InvalidInputError
from streamscale.storage.durable_files import create_directory, sync_directory

Result = TypeVar("Result")

_FORMAT_VERSION = 1
POLL_INTERVAL_S = 0.05
_EXPIRY_INTERVAL_S = 0.2
_LOCK_POLL_INTERVAL_S = 0.002
_READER_BUSY_TIMEOUT_S = 0.25
_SCHEMA = f"""
CREATE TABLE entries (key TEXT PRIMARY KEY, revision INTEGER NOT NULL, lease_id INTEGER NOT NULL, value BLOB NOT NULL);
CREATE INDEX entries_by_revision ON entries (revision);
CREATE TABLE leases (id INTEGER PRIMARY KEY AUTOINCREMENT, ttl_s REAL NOT NULL);
CREATE TABLE counter (revision INTEGER NOT NULL);
INSERT INTO counter VALUES (1);
PRAGMA user_version = {_FORMAT_VERSION};
PRAGMA journal_mode = WAL;
"""
_HAS_PREFIX = "key >= :prefix AND key < :prefix || char(1114111)"


class _Connection(sqlite3.Connection):
    lock_directory: Path
    busy_timeout_s: float

    @contextmanager
    def begin_transaction(self, mode: str) -> Iterator[None]:
        self.execute(f"BEGIN {mode}")
        with self:
            yield

    @contextmanager
    def begin_write(self) -> Iterator[None]:
        """Hold a file lock until COMMIT returns, and so through the WAL checkpoint that COMMIT may run.

        SQLite releases its own write lock before that checkpoint. Before version 3.51.3, another connection's write
        during it can corrupt the database: https://sqlite.org/wal.html#walresetbug
        """
        descriptor, deadline_s = os.open(self.lock_directory, os.O_RDONLY), time.monotonic() + self.busy_timeout_s
        try:
            while True:
                with suppress(BlockingIOError):
                    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                if time.monotonic() > deadline_s:
                    raise sqlite3.OperationalError("database is locked")
                time.sleep(_LOCK_POLL_INTERVAL_S)
            with self.begin_transaction("IMMEDIATE"):
                yield
        finally:
            os.close(descriptor)


class _Session:
    """A database connection and the one thread that uses it."""

    def __init__(self, path: Path, lock_directory: Path, busy_timeout_s: float) -> None:
        self._path = path
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._database = _Connection(path, timeout=REQUEST_TIMEOUT_S, isolation_level=None, check_same_thread=False)
        self._database.lock_directory, self._database.busy_timeout_s = lock_directory, busy_timeout_s
        (version,) = self._database.execute("PRAGMA user_version").fetchone()
        if version != _FORMAT_VERSION:
            raise InvalidInputError(f"{path} has format version {version}; this release reads {_FORMAT_VERSION}")
        self._database.execute("PRAGMA synchronous = FULL")
        self._database.execute(f"PRAGMA busy_timeout = {int(busy_timeout_s * 1000)}")

    async def run(self, operation: Callable[[_Connection], Result]) -> Result:
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                return await self._run_in_thread(operation)
        except (OSError, sqlite3.OperationalError) as error:
            raise MetadataUnavailableError(f"metadata store {self._path} is unavailable: {error!r}") from error

    async def close(self) -> None:
        await asyncio.to_thread(self._executor.shutdown)
        self._database.close()

    async def _run_in_thread(self, operation: Callable[[_Connection], Result]) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, operation, self._database)


class SqliteStore(MetadataStore):
    def __init__(self, path: Path, poll_interval_s: float = POLL_INTERVAL_S) -> None:
        path = path.absolute()
        self._poll_interval_s = poll_interval_s
        self._lease_directory = path.with_name(f"{path.name}-leases")
        self._next_expiry_s = 0.0
        try:
            create_directory(self._lease_directory)
            if not path.exists():
                _create_database(path)
            self._reader = _Session(path, self._lease_directory, _READER_BUSY_TIMEOUT_S)
            self._writer = _Session(path, self._lease_directory, REQUEST_TIMEOUT_S)
        except (OSError, sqlite3.DatabaseError) as error:
            raise InvalidInputError(f"cannot open metadata store {path}: {error}") from error

    async def get(self, key: str) -> Entry | None:
        query = "SELECT key, value, revision FROM entries WHERE key = ?"
        row = await self._read(lambda database: database.execute(query, [key]).fetchone())
        return Entry(*row) if row else None

    async def list_entries(self, prefix: str) -> list[Entry]:
        query = f"SELECT key, value, revision FROM entries WHERE {_HAS_PREFIX} ORDER BY key"
        return await self._read(lambda database: [Entry(*row) for row in database.execute(query, {"prefix": prefix})])

    async def watch(self, prefix: str) -> AsyncGenerator[Changes, None]:
        revision = ABSENT_REVISION
        known_keys: frozenset[str] = frozenset()
        while True:
            is_snapshot = revision == ABSENT_REVISION
            with suppress(MetadataUnavailableError):
                revision, entries = await self._read(partial(_read_changes, prefix, revision, known_keys))
                if entries or is_snapshot:
                    known_keys = known_keys.union(entries) - {key for key, entry in entries.items() if entry is None}
                    yield Changes(entries, is_snapshot)
            await asyncio.sleep(self._poll_interval_s)

    async def grant_lease(self, ttl_s: float) -> int:
        def insert_lease(database: _Connection) -> int:
            with database.begin_write():
                lease_id = database.execute("INSERT INTO leases (ttl_s) VALUES (?)", [ttl_s]).lastrowid
                assert lease_id is not None
                self._get_lease_path(lease_id).touch()
                return lease_id

        return await self._writer.run(insert_lease)

    async def renew_lease(self, lease_id: int) -> bool:
        def touch_lease(database: _Connection) -> bool:
            try:
                os.utime(self._get_lease_path(lease_id))
            except FileNotFoundError:
                return False
            return _has_lease(database, lease_id)

        return await self._reader.run(touch_lease)

    async def revoke_lease(self, lease_id: int) -> None:
        await self._writer.run(partial(self._delete_lease, lease_id))

    async def close(self) -> None:
        await self._reader.close()
        await self._writer.close()

    async def _write(self, key: str, value: bytes | None, lease_id: int, conditions: dict[str, int]) -> int | None:
        def write_entry(database: _Connection) -> int | None:
            self._expire_leases(database)
            # Checked first without the write lock, which a standby's repeated campaign would otherwise take.
            if not _check_conditions(database, conditions):
                return None
            with database.begin_write():
                if not _check_conditions(database, conditions):
                    return None
                if lease_id and not _has_lease(database, lease_id):
                    raise LeaseExpiredError(f"lease {lease_id} has expired")
                revision = _advance_revision(database)
                if value is None:
                    database.execute("DELETE FROM entries WHERE key = ?", [key])
                else:
                    database.execute("REPLACE INTO entries VALUES (?, ?, ?, ?)", [key, revision, lease_id, value])
                return revision

        return await self._writer.run(write_entry)

    async def _read(self, operation: Callable[[_Connection], Result]) -> Result:
        def expire_and_read(database: _Connection) -> Result:
            self._expire_leases(database)
            return operation(database)

        return await self._reader.run(expire_and_read)

    def _expire_leases(self, database: _Connection) -> None:
        if time.monotonic() < self._next_expiry_s:
            return
        # If another process holds the write lock, the request proceeds and a later one expires the lease.
        with suppress(sqlite3.OperationalError):
            for lease_id, ttl_s in database.execute("SELECT id, ttl_s FROM leases").fetchall():
                if self._is_expired(lease_id, ttl_s):
                    self._delete_lease(lease_id, database)
        self._next_expiry_s = time.monotonic() + _EXPIRY_INTERVAL_S

    def _is_expired(self, lease_id: int, ttl_s: float) -> bool:
        try:
            return abs(time.time() - self._get_lease_path(lease_id).stat().st_mtime) > ttl_s
        except FileNotFoundError:
            return True

    def _delete_lease(self, lease_id: int, database: _Connection) -> None:
        with database.begin_write():
            if database.execute("DELETE FROM leases WHERE id = ?", [lease_id]).rowcount:
                database.execute("DELETE FROM entries WHERE lease_id = ?", [lease_id])
                _advance_revision(database)
        self._get_lease_path(lease_id).unlink(missing_ok=True)

    def _get_lease_path(self, lease_id: int) -> Path:
        return self._lease_directory / str(lease_id)


def _create_database(path: Path) -> None:
    """Link a complete database into place, so that processes can race. Only its owner can open it."""
    with NamedTemporaryFile(dir=path.parent) as template:
        with closing(sqlite3.connect(template.name)) as database:
            database.executescript(f"PRAGMA synchronous = OFF; {_SCHEMA}")
        os.fsync(template.fileno())
        with suppress(FileExistsError):
            os.link(template.name, path)
    sync_directory(path.parent)


def _check_conditions(database: _Connection, conditions: dict[str, int]) -> bool:
    query = f"SELECT coalesce(max(revision), {ABSENT_REVISION}) FROM entries WHERE key = ?"
    return all(database.execute(query, [key]).fetchone()[0] == revision for key, revision in conditions.items())


def _has_lease(database: _Connection, lease_id: int) -> bool:
    return bool(database.execute("SELECT 1 FROM leases WHERE id = ?", [lease_id]).fetchall())


def _get_revision(database: _Connection) -> int:
    return int(database.execute("SELECT revision FROM counter").fetchone()[0])


def _advance_revision(database: _Connection) -> int:
    database.execute("UPDATE counter SET revision = revision + 1")
    return _get_revision(database)


def _read_changes(
    prefix: str, since_revision: int, known_keys: frozenset[str], database: _Connection
) -> tuple[int, dict[str, Entry | None]]:
    if _get_revision(database) == since_revision:
        return since_revision, {}
    parameters = {"prefix": prefix, "revision": since_revision}
    with database.begin_transaction("DEFERRED"):
        keys = {key for (key,) in database.execute(f"SELECT key FROM entries WHERE {_HAS_PREFIX}", parameters)}
        query = f"SELECT key, value, revision FROM entries WHERE revision > :revision AND {_HAS_PREFIX}"
        changed = {row[0]: Entry(*row) for row in database.execute(f"{query} ORDER BY revision", parameters)}
        return _get_revision(database), {**dict.fromkeys(known_keys - keys), **changed}
