"""A sink that writes to a PostgreSQL table exactly once, and in order for each key."""

import dataclasses
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import TYPE_CHECKING

import xxhash

from streamscale.api.connectors import OutputPart, RestorePendingError, Sink, SinkBehindError
from streamscale.api.custom_publication import CustomPublication
from streamscale.connectors.atomic_sink import AtomicSink, find_active_part, get_part_identity
from streamscale.connectors.extras import require_extra
from streamscale.connectors.postgres.chunks import number_legacy_calls
from streamscale.connectors.postgres.second_database import build_previous_output
from streamscale.records.batch import Batch

if TYPE_CHECKING:
    from streamscale.connectors.postgres.session import PostgresSession

# A restore creates and loads the sink's table and the cursors in separate steps. Writing between them duplicates rows.
RESTORE_DELAY_S = 15.0
# Of one statement. A statement timeout divides the limit by 10, and each published part doubles it.
_MAX_ROW_COUNT = 1000
_QUERY_CANCELED = "57014"
_database_ids: dict[str, str] = {}  # by destination ID, which a custom sink may forward


class PostgresSink(AtomicSink):
    """Inserts each record, a dictionary by column name, into an existing table ("name" or "schema.name").

    upsert_on names the columns of a unique index; a later record then updates the row with the same values.
    """

    def __init__(self, dsn: str, table: str, *, upsert_on: str | Sequence[str] = ()) -> None:
        require_extra("postgres", "psycopg")
        self._dsn = dsn
        self._table = table
        self._conflict_columns = [upsert_on] if isinstance(upsert_on, str) else list(upsert_on)
        self._session: PostgresSession | None = None
        self._owner: tuple[str, ...] = ()  # the session's cluster ID, job and sink
        self._cursors_lost_at_s: float | None = None  # monotonic
        self._lock = threading.Lock()
        self._is_read_only = False
        self._max_row_count = _MAX_ROW_COUNT
        self._published_identity: tuple[object, ...] = ()  # of a part, since the latest record_publication call

    def shares_destination(self, other: AtomicSink) -> bool:
        from streamscale.connectors.postgres.session import query_table_id

        if not isinstance(other, PostgresSink) or self._table.split(".")[-1] != other._table.split(".")[-1]:
            return False
        addresses = [(each._dsn, each._table) for each in (self, other)]
        return addresses[0] == addresses[1] or query_table_id(*addresses[0]) == query_table_id(*addresses[1])

    def get_write_options(self) -> object:
        return frozenset(self._conflict_columns)

    def write_legacy_calls(self, parts: list[OutputPart]) -> bool:
        with self._use_session(parts[0]) as session:
            if not session.has_legacy_calls(parts[0]):
                return False
        for part in number_legacy_calls(parts):
            self.write_part(part)
        return True

    def write_part(self, part: OutputPart) -> None:
        publication = part.custom_publication
        if publication and (own_sink := _find_own_sink(part)) and not self._has_receipts(part):
            self._write_to_second_database(part, publication, own_sink)
        else:
            self._write_to_database(part)

    def _write_to_second_database(
        self, part: OutputPart, publication: CustomPublication, own_sink: "PostgresSink"
    ) -> None:
        """part.previous describes the database of own_sink, which stores the receipts of this one."""
        database_id = _database_ids[PostgresSink.get_receipt_destination_id(self)]
        with own_sink._use_session(part) as session:
            session.verify_previous_output(part, is_idempotent=bool(own_sink._conflict_columns))
            own_sink._cursors_lost_at_s = None
            previous = build_previous_output(part, database_id, session.list_receipts(part, database_id))

        def record_receipt() -> None:
            with own_sink._use_session(part) as session:
                session.record_receipt(part, database_id)
            if publication.repetition:
                publication.repetition.last_parts[database_id] = part.term_id, part.epoch, part.part_index

        self._write_to_database(dataclasses.replace(part, previous=previous))
        assert publication.deferred_calls is not None
        publication.deferred_calls.append(record_receipt)

    def _has_receipts(self, part: OutputPart) -> bool:
        """Another database need not get every part."""
        destination_id = part.custom_publication.receipt_destination_id if part.custom_publication else ""
        return _database_ids[PostgresSink.get_receipt_destination_id(self)] == _database_ids.get(destination_id)

    def _write_to_database(self, part: OutputPart) -> None:
        publication = part.custom_publication
        deferred_calls = publication.deferred_calls if publication else None
        if len(part.batch) or deferred_calls is None:
            with self._use_session(part) as session:
                if deferred_calls is not None and session.has_complete_part(part):
                    return
                session.publish_part(part, self._table, self._conflict_columns, self._max_row_count)
        if publication and deferred_calls is not None:
            # The part's cursor shows that every table has its rows, so a repetition of this write advances it last.
            repeated_part = dataclasses.replace(part, custom_publication=publication._replace(deferred_calls=None))
            deferred_calls.append(lambda: self._write_to_database(repeated_part))
            return
        self._max_row_count = min(2 * self._max_row_count, _MAX_ROW_COUNT)
        self._cursors_lost_at_s = None
        self._published_identity = get_part_identity(part)

    def record_publication(self, part: OutputPart) -> None:
        if self._published_identity != get_part_identity(part):
            # The next epoch verifies the cursor of every part, also of one that a subclass did not pass to publish.
            empty_part = dataclasses.replace(part, batch=Batch.from_records([], 0, []), key_groups=part.key_groups[:0])
            self._write_to_database(empty_part)
        self._published_identity = ()

    def list_cursors(self, part: OutputPart) -> dict[str, int]:
        with self._use_session(part) as session:
            return session.list_cursors(part)

    def rewind_cursors(self, part: OutputPart, last_epochs: Mapping[str, int]) -> None:
        with self._use_session(part) as session:
            session.rewind_cursors(part, last_epochs, self._table, self._conflict_columns)

    def get_receipt_destination_id(self) -> str:
        from streamscale.connectors.postgres.session import compute_destination_id

        destination_id = compute_destination_id(self._dsn, self._table)
        _database_ids[destination_id] = compute_destination_id(self._dsn, "")
        return destination_id

    def get_table_id(self) -> str:
        return xxhash.xxh32_hexdigest(self._table.encode())

    def verify_previous_output(self, part: OutputPart) -> None:
        with self._use_session(part, is_read_only=True) as session:
            session.verify_previous_output(part)
        self._cursors_lost_at_s = None

    def verify_before_write(self, part: OutputPart) -> None:
        """Like verify_previous_output, but without cursors it raises SinkBehindError after RESTORE_DELAY_S."""
        with self._use_session(part) as session:
            session.verify_previous_output(part, is_idempotent=bool(self._conflict_columns))

    @contextmanager
    def _use_session(self, part: OutputPart, is_read_only: bool = False) -> Iterator["PostgresSession"]:
        with self._lock:
            self._is_read_only = is_read_only
            yield from self._open_session(part)

    def _open_session(self, part: OutputPart) -> Iterator["PostgresSession"]:
        from streamscale.connectors.postgres.session import PostgresSession

        if self._owner != (owner := (part.cluster_id, part.job_name, part.sink)):
            self._close_session()
            self._owner = owner
        session = self._session = self._session or PostgresSession(
            self._dsn, part, self._table, self._require_restore_delay
        )
        try:
            yield session
        except SinkBehindError:
            raise
        except Exception as error:
            if getattr(error, "sqlstate", None) == _QUERY_CANCELED:
                self._max_row_count = max(1, self._max_row_count // 10)
            # After a failover the session may be on a read-only server, so the retry connects again.
            self._close_session()
            raise

    def _require_restore_delay(self, part: OutputPart) -> None:
        """Call it if the database has no cursors. It raises until a restore has had RESTORE_DELAY_S to add them."""
        is_lost = part.previous is not None and part.previous.is_same_destination
        if self._is_read_only:
            error_type = RestorePendingError if is_lost else ConnectionError
            raise error_type("the database has no cursors; a restore may add them before the sink's next output")
        if is_lost:
            self._cursors_lost_at_s = self._cursors_lost_at_s or time.monotonic()
            if time.monotonic() - self._cursors_lost_at_s < RESTORE_DELAY_S:
                raise RestorePendingError(
                    f"the database has lost the cursors; waiting {RESTORE_DELAY_S:g} s for a restore"
                )

    def _close_session(self) -> None:
        session, self._session = self._session, None
        if session:
            session.close()


def find_database_id(sink: Sink) -> str | None:
    """Return an ID of the address of the PostgreSQL database that the receipts of sink describe, if there is one."""
    return _database_ids.get(sink.get_receipt_destination_id())


def _find_own_sink(part: OutputPart) -> PostgresSink | None:
    """Return the subclass that passes part on, if part.previous describes its database."""
    sink = (
        part.custom_publication.sink if part.custom_publication and part.previous and find_active_part(part) else None
    )
    if isinstance(sink, PostgresSink) and (
        type(sink).get_receipt_destination_id is PostgresSink.get_receipt_destination_id
    ):
        return sink
    return None
