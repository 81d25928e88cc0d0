"""Deploys a job's code: submissions and rollbacks, and the stored programs that they refer to."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple, TypeVar
from weakref import WeakValueDictionary

from msgspec.structs import replace

from streamscale.autoscaler.settings import JobSettings
from streamscale.checkpoint.layout import ShardSearch
from streamscale.checkpoint.shard_state import CommittedJob, Savepoint
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.cluster import api
from streamscale.cluster.controller.agents import Agents
from streamscale.cluster.controller.change_tokens import ChangeToken
from streamscale.cluster.controller.compatibility import (
    DataChange,
    accept_data_losses,
    get_removed_operators,
    plan_data_change,
    plan_restore,
)
from streamscale.cluster.controller.job_changes import (
    apply_code,
    apply_options,
    get_current_version,
    keep_bounds_pending,
    resolve_declared_state,
    restrict_settings,
    validate_bounds_fit,
    validate_record_size,
)
from streamscale.cluster.controller.job_table import JobTable
from streamscale.cluster.controller.later_input import build_position
from streamscale.cluster.controller.unpublished_output import find_output_losses
from streamscale.cluster.decision_history import create_entry
from streamscale.cluster.logged_records import LoggedJob, is_outdated, load_logged_job, recover_record, search_logs
from streamscale.cluster.node_protocol import UNKNOWN_ATTEMPT
from streamscale.cluster.records import (
    PROGRAM_PREFIX,
    CodeVersion,
    JobRecord,
    ProgramRef,
    RestoreRequest,
    VersionOrigin,
    choose_shard,
    decode_record,
    encode_program,
)
from streamscale.cluster.submission import SourcePosition, StoredSubmission, SubmitRequest, compute_content_digest
from streamscale.engine.state.omitted_defaults import inherit_omitted_defaults
from streamscale.errors import InvalidInputError, NotFoundError
from streamscale.graph.spec import JobGraph, OperatorSpec
from streamscale.protocol.worker import UNDECLARED_FIELDS, JobProgram
from streamscale.scheduler.demand import NodeCapacity
from streamscale.storage.base import ObjectNotFoundError, ObjectStore, StoreError
from streamscale.submission.requirements import compute_lock_digest, get_lock

# A savepoint is offered only while it will outlast the restore.
SAVEPOINT_EXPIRY_MARGIN_S = 3600.0
DIGEST_LENGTH = 12
_PLACEHOLDER_GRAPH = JobGraph((OperatorSpec("source", "source"),), key_group_count=1)

Code = TypeVar("Code", JobRecord, CodeVersion)


class _Rollback(NamedTuple):
    preview: api.RollbackPreview
    target: CodeVersion
    program: JobProgram
    change: DataChange


class Upgrades:
    """submit_code and roll_back return an entry for the job's history, or None if nothing changed."""

    def __init__(
        self, table: JobTable, store: ObjectStore, agents: Agents, get_node_capacity: Callable[[], NodeCapacity]
    ) -> None:
        self._table = table
        self._store = store
        self._agents = agents
        self._shard_search = ShardSearch(store)
        self._log_searches: dict[str, asyncio.Task[dict[str, CommittedJob]]] = {}  # those in progress, by job
        self._get_node_capacity = get_node_capacity
        # By job. A change is checked against one version, and deletes programs that a concurrent one might need.
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def submit_code(
        self, name: str, request: SubmitRequest, token: ChangeToken | None = None, is_preview: bool = False
    ) -> api.HistoryEntry | None:
        """With is_preview, the request is validated and nothing is stored."""
        await self._agents.verify_packages(name, request.program, request.required_modules)
        async with self._locks.setdefault(name, asyncio.Lock()):
            if (base := await self._table.read_record(name)) is None:
                shard = choose_shard(name, request.graph, self._table.job_counts)
                base = JobRecord(name, request.graph, ProgramRef(""), shard, submitted_at_s=time.time())
                base = replace(base, submitted_files=request.submitted_files)
                base = await self._recover_record(base)
                await self._require_parameters(base, request.program)
            if token and token.is_applied(base):
                return None
            request = resolve_declared_state(base, request)
            change = await self._plan_submission(completed := _complete_graph(base, request.previous_graph), request)
            graph = _inherit_defaults(completed, request.graph, change, request.kept_state)
            dropped_state = _inherit_dropped_state(base, request) + change.dropped_fields
            program, content = _encode_next_program(base, replace(request.program, dropped_state=dropped_state))
            origin = VersionOrigin(
                time.time(),
                dropped_state=dropped_state,
                parameter_names=tuple(request.program.parameters),
                included_paths=request.included_paths,
                excluded_names=request.excluded_names,
                removed_operators=change.removed_operators,
                content_digest=compute_content_digest(request.program),
                lock_digest=compute_lock_digest(get_lock(request.program)),
            )

            def transform_record(record: JobRecord) -> JobRecord:
                record = apply_options(_complete_graph(record, request.previous_graph), request)
                return apply_code(record, program, graph, origin, change.reset_operators)

            if (record := await self._deploy_code(base, content, transform_record, token, is_preview)) is None:
                return None
            reason = f"A user submitted {request.program.file_name}: version {record.version}, {_get_digest(program)}."
            return create_entry(time.time(), "submit", reason)

    async def roll_back(
        self, base: JobRecord, request: api.RollbackRequest, token: ChangeToken | None = None
    ) -> api.HistoryEntry | None:
        """Operators that were added since request.version are removed. The new savepoint keeps their state."""
        async with self._locks.setdefault(base.name, asyncio.Lock()):
            if token and token.is_applied(base):
                return None
            outcome = (request.expected_version + 1, request.version, request.restores_state)
            if (base.version, base.origin.rolled_back_to, base.origin.has_restored_state) == outcome:
                return None
            preview, target, program, change = await self.plan_rollback(base, request)
            if preview.deleted_partitions and not request.accepts_deleted_partitions:
                raise InvalidInputError(
                    f"input after the savepoint was deleted or rotated: {', '.join(preview.deleted_partitions)}. "
                    "Set accepts_deleted_partitions to continue with the input that is left"
                )
            await self._agents.verify_packages(base.name, program, ())
            reference, content = _encode_next_program(base, program)
            origin = replace(
                target.origin,
                deployed_at_s=time.time(),
                rolled_back_to=target.version,
                has_restored_state=request.restores_state,
                dropped_state=program.dropped_state,
                removed_operators=change.removed_operators,
            )
            subject = "code, state and offsets" if request.restores_state else "code"
            reason = f"A user restored the {subject} of version {target.version}, as version {base.version + 1}."
            entry = create_entry(time.time(), "rollback", reason)

            def transform_record(record: JobRecord) -> JobRecord:
                if request.restores_state:
                    # The earlier resets apply again only if a repair discards their log entries.
                    resets = {
                        name: version for name, version in record.reset_versions.items() if version <= target.version
                    }
                    record = replace(
                        record, restore=RestoreRequest(entry.entry_id, target.version), reset_versions=resets
                    )
                record = replace(_roll_back_settings(record, target.graph), initial_demand=None)
                return apply_code(record, reference, target.graph, origin, change.reset_operators)

            await self._deploy_code(base, content, transform_record, token)
            return entry

    async def plan_rollback(self, base: JobRecord, request: api.RollbackRequest) -> _Rollback:
        """Raise InvalidInputError if the rollback would be refused."""
        _require_version(base, request.expected_version)
        target, logged = _find_version(base, base.versions, request.version), await self._load_job(base)
        base, target = _complete_graph(base, request.current_graph), _complete_graph(target, request.target_graph)
        program, deleted_partitions = (await self.read_submission(base, target.version)).require_program(), []
        if request.restores_state:
            change = plan_restore(base, target.graph, request.dropped_state)
            for source, position in _select_positions(base, logged, target).items():
                deleted_partitions += [f"{source}/{name}" for name in dict.fromkeys(position.deleted_partitions)]
        else:
            uncomparable = _select_uncomparable_fields(target.graph, request.dropped_state)
            dropped = set(request.dropped_state).difference(uncomparable)
            change = plan_data_change(base, logged, target.graph, dropped, request.kept_state, is_rollback=True)
            target = replace(target, graph=_inherit_defaults(base, target.graph, change, request.kept_state))
            dropped_paths = change.dropped_fields + uncomparable
            program = replace(program, dropped_state=base.origin.dropped_state + dropped_paths)
        summary = job.summary if (job := self._table.jobs.get(base.name)) else None
        losses = find_output_losses(logged.committed, summary, target.graph, time.time())
        accept_data_losses(base.name, losses, request.dropped_state)
        restricted = _roll_back_settings(base, target.graph)
        self.validate_bounds(base, apply_code(restricted, target.program, target.graph, target.origin))
        names = target.graph.operators_by_name.keys()
        preview = api.RollbackPreview(
            removed_operators=sorted(base.graph.operators_by_name.keys() - names),
            reset_operators=sorted(change.reset_operators & names),
            deleted_partitions=deleted_partitions,
        )
        return _Rollback(preview, target, program, change)

    async def find_record(self, name: str) -> JobRecord:
        """Return the record that a submission would continue. It has no program if that would create a job."""
        await self._correct_record(name)
        new_record = JobRecord(name, _PLACEHOLDER_GRAPH, ProgramRef(""), shard="")
        return await self._table.read_record(name) or await self._recover_record(new_record)

    def validate_bounds(self, previous: JobRecord, record: JobRecord) -> None:
        job = self._table.jobs.get(record.name)
        validate_bounds_fit(previous, record, job.summary if job else None, self._get_node_capacity())

    async def list_versions(self, record: JobRecord) -> list[api.VersionInfo]:
        logged = await self._load_job(record)
        return [
            api.VersionInfo(
                version=code.version,
                deployed_at_s=code.origin.deployed_at_s or record.submitted_at_s,
                digest=_get_digest(code.program),
                rolled_back_to=code.origin.rolled_back_to,
                savepoint=_describe_savepoint(logged.committed, code.version),
                is_pending=code.version == record.version and not logged.has_version(record.version),
            )
            for code in (*record.versions, get_current_version(record))
        ]

    async def read_positions(self, record: JobRecord, version: int) -> dict[str, SourcePosition]:
        return _select_positions(record, await self._load_job(record), _find_version(record, record.versions, version))

    async def read_submission(self, record: JobRecord, version: int) -> StoredSubmission:
        code = _find_version(record, (*record.versions, get_current_version(record)), version)
        program, program_error = None, ""
        try:
            program = decode_record(await asyncio.to_thread(self._store.get, code.program.path), JobProgram)
        except (ObjectNotFoundError, StoredFormatError) as error:
            cause = error if isinstance(error, StoredFormatError) else "the object is missing"
            program_error = (
                f"the code of version {version} of job {record.name!r} is lost: {code.program.path}: {cause}"
            )
        return StoredSubmission(
            program=program,
            program_error=program_error,
            parameter_names=code.origin.parameter_names,
            version=code.version,
            graph=code.graph,
            included_paths=code.origin.included_paths,
            excluded_names=code.origin.excluded_names,
        )

    async def delete_programs(self, name: str, record: JobRecord | None) -> None:
        """Delete the programs of a job whose deletion is committed, except those that another job refers to.

        Programs of format version 1 are not named after a job, so only its last record, if known, identifies them.
        """
        async with self._locks.setdefault(name, asyncio.Lock()):
            prefix = f"{PROGRAM_PREFIX}/{name}@"
            objects = await asyncio.to_thread(self._store.list_objects, PROGRAM_PREFIX, prefix, f"{prefix}~")
            paths = {info.path for info in objects}.union(_get_program_paths(record) if record else ())
            await self._table.read_record(name)
            used_paths = (_get_program_paths(job.record) for job in self._table.jobs.values())
            await asyncio.to_thread(self._store.delete, list(paths.difference(*used_paths)))

    async def _plan_submission(self, base: JobRecord, request: SubmitRequest) -> DataChange:
        dropped, kept = request.dropped_state, request.kept_state
        undescribed = (*base.graph.list_undescribed_keys(), *request.graph.list_undescribed_keys())
        if base.program.path and (dropped or undescribed) and await self._has_program(base, request.program):
            dropped = _remove_repeated_drops(base, dropped)
            kept += tuple(name for name in undescribed if name not in dropped)
        if not base.program.path or (base.graph == request.graph and not undescribed and not dropped):
            return DataChange((), set(), get_removed_operators(base))
        return plan_data_change(base, await self._load_job(base), request.graph, dropped, kept, is_rollback=False)

    async def _has_program(self, record: JobRecord, program: JobProgram) -> bool:
        stored = (await self.read_submission(record, record.version)).program
        return stored is not None and stored == replace(program, dropped_state=stored.dropped_state)

    async def _correct_record(self, name: str) -> None:
        """Replace an outdated record with the logged one. A coordinator would discard any change to it."""
        job = self._table.jobs.get(name)
        if job is None or (job.summary and job.summary.attempt != UNKNOWN_ATTEMPT):
            return  # A coordinator reports a job only once its record is current.
        record, revision, logged = job.record, job.revision, None
        with suppress(InvalidInputError):  # A job with a damaged log can still be configured, cancelled and deleted.
            logged = (await self._load_job(record)).committed.definition
        if logged and is_outdated(record, logged):
            current = (
                replace(record, desired_state="deleted")
                if logged.is_deleted
                else decode_record(logged.record, JobRecord)
            )
            if not await self._table.compare_and_swap(revision, replace(current, recovered_at_s=time.time())):
                raise StoreError(f"the record of job {name!r} changed while it was compared with the log")

    async def _require_parameters(self, recovered: JobRecord, program: JobProgram) -> None:
        """A client that finds no job in the metadata store may not know that its submission continues one."""
        if not recovered.program.path:
            return
        stored = (await self.read_submission(recovered, recovered.version)).program
        if stored and (missing_names := sorted(stored.parameters.keys() - program.parameters.keys())):
            raise InvalidInputError(
                f"job {recovered.name!r} continues from the checkpoint store, because the metadata store has no record "
                f"of it; pass its parameters again: {', '.join(missing_names)}"
            )

    async def _recover_record(self, new_record: JobRecord) -> JobRecord:
        """Reading a large log can outlast a request, so a repeated request joins the read.

        The log of a job without a record does not change, so the result is still current.
        """
        if (search := self._log_searches.get(name := new_record.name)) is None:
            search = asyncio.create_task(asyncio.to_thread(search_logs, self._store, new_record, self._shard_search))
            self._log_searches[name] = search
            search.add_done_callback(lambda _: self._log_searches.pop(name))
        return await asyncio.to_thread(recover_record, self._store, new_record, await asyncio.shield(search))

    async def _load_job(self, record: JobRecord) -> LoggedJob:
        return await asyncio.to_thread(load_logged_job, self._store, record)

    async def _deploy_code(
        self,
        base: JobRecord,
        program_content: bytes,
        transform: Callable[[JobRecord], JobRecord],
        token: ChangeToken | None,
        is_preview: bool = False,
    ) -> JobRecord | None:
        """Store the program, then the record. Return the record if it changed."""

        def transform_record(record: JobRecord | None) -> JobRecord:
            _require_version(record or base, base.version)
            self.validate_bounds(record or base, changed := transform(record or base))
            return keep_bounds_pending(record or base, changed)

        if is_preview:
            validate_record_size(base, changed := transform_record(base))
            return None if changed == base else changed
        is_new = not base.program.path
        # A refused change stores nothing.
        await asyncio.to_thread(self._store.put, transform_record(base).program.path, program_content)
        if not await self._table.update_record(base.name, transform_record, token, is_new):
            return None
        record = self._table.jobs[base.name].record
        unused_paths = _get_program_paths(base) - _get_program_paths(record)
        if own_paths := [path for path in unused_paths if _is_own_program(record, path)]:
            with suppress(StoreError):  # `delete` removes what is left
                await asyncio.to_thread(self._store.delete, own_paths)
        return record


def _require_version(record: JobRecord, expected_version: int) -> None:
    if record.desired_state == "deleted":
        raise InvalidInputError(f"job {record.name!r} is being deleted")
    if record.version != expected_version:
        raise InvalidInputError(f"job {record.name!r} is now at version {record.version}; expected {expected_version}")


def _find_version(record: JobRecord, versions: tuple[CodeVersion, ...], version: int) -> CodeVersion:
    for code in versions:
        if code.version == version:
            return code
    available = ", ".join(str(code.version) for code in record.versions) or "none"
    raise NotFoundError(f"job {record.name!r} has no earlier version {version}; it has {available}")


def _roll_back_settings(record: JobRecord, graph: JobGraph) -> JobRecord:
    """Set aside the settings of the operators that graph lacks, and restore those of the ones that it adds."""
    current, removed = record.settings, _select_absent_settings(record.removed_settings or JobSettings(), record.graph)
    merged = replace(current, bounds=removed.bounds | current.bounds, schedules=current.schedules + removed.schedules)
    return replace(
        record, settings=restrict_settings(merged, graph), removed_settings=_select_absent_settings(merged, graph)
    )


def _select_absent_settings(settings: JobSettings, graph: JobGraph) -> JobSettings:
    return JobSettings(
        bounds={name: bounds for name, bounds in settings.bounds.items() if name not in graph.operators_by_name},
        schedules=tuple(schedule for schedule in settings.schedules if schedule.source not in graph.sources),
    )


def _remove_repeated_drops(record: JobRecord, paths: tuple[str, ...]) -> tuple[str, ...]:
    """Omit the fields that are already dropped, and the operators if paths repeats the running version's submission."""
    reset_names = {name for name, version in record.reset_versions.items() if version == record.version}
    is_repetition = (
        record.desired_state == "running"
        and record.origin.rolled_back_to is None
        and reset_names.symmetric_difference(paths).isdisjoint(record.graph.operators_by_name)
    )
    repeated_paths = {*record.origin.dropped_state, *(reset_names if is_repetition else ())}
    return tuple(path for path in paths if path not in repeated_paths)


def _inherit_dropped_state(base: JobRecord, request: SubmitRequest) -> tuple[str, ...]:
    """Without the previous state types, an undeclared field may be one that request removes, so it is not dropped."""
    if not base.program.path:
        return ()
    if request.previous_graph or any(operator.state_schema for operator in base.graph.operators):
        return base.origin.dropped_state
    # Stored values refer to the elements by index.
    return tuple("" if path == UNDECLARED_FIELDS else path for path in base.origin.dropped_state)


def _inherit_defaults(base: JobRecord, graph: JobGraph, change: DataChange, kept_paths: tuple[str, ...]) -> JobGraph:
    dropped_paths = change.reset_operators.union(change.dropped_fields)
    return inherit_omitted_defaults(base.graph if base.program.path else None, graph, dropped_paths, kept_paths)


def _select_uncomparable_fields(graph: JobGraph, paths: tuple[str, ...]) -> tuple[str, ...]:
    """Return the paths of fields of operators without a schema, whose removal find_data_losses cannot detect."""
    prefixes = tuple(each.name + separator for each in graph.operators if not each.state_schema for separator in ".[")
    return tuple(path for path in paths if path.startswith(prefixes))


def _complete_graph(code: Code, rebuilt: JobGraph | None) -> Code:
    """Return code with the descriptions of state that an earlier release did not store."""
    if rebuilt is None:
        return code
    operators = (
        replace(
            each,
            state_schema=each.state_schema or other.state_schema,
            state_defaults=each.state_defaults or other.state_defaults,
            keys=each.keys or other.keys,
            # Rebuilt with other files or another environment, they would differ from those of any later code.
            ordered_keys=each.ordered_keys or (other.ordered_keys if each.keys in ((), other.keys) else ()),
            holds_records=each.holds_records or other.holds_records,
        )
        for each in code.graph.operators
        for other in [rebuilt.operators_by_name.get(each.name, each)]
    )
    return replace(code, graph=JobGraph(tuple(operators), code.graph.key_group_count))


def _select_positions(record: JobRecord, logged: LoggedJob, code: CodeVersion) -> dict[str, SourcePosition]:
    if not logged.has_version(record.version):
        raise InvalidInputError(
            f"no coordinator has committed version {record.version} of job {record.name!r} yet, which can replace a "
            "savepoint; try again when it runs"
        )
    for savepoint in logged.committed.savepoints:
        if savepoint.version == code.version and _is_restorable(savepoint):
            return {
                source: build_position(record, logged.committed, savepoint, source) for source in code.graph.sources
            }
    raise NotFoundError(f"version {code.version} of job {record.name!r} has no savepoint")


def _is_restorable(savepoint: Savepoint) -> bool:
    return savepoint.expires_at_s > time.time() + SAVEPOINT_EXPIRY_MARGIN_S


def _describe_savepoint(job: CommittedJob, version: int) -> api.SavepointInfo | None:
    for savepoint in job.savepoints:
        if savepoint.version == version and _is_restorable(savepoint):
            return api.SavepointInfo(
                time_s=savepoint.time_s,
                expires_at_s=savepoint.expires_at_s - SAVEPOINT_EXPIRY_MARGIN_S,
                epoch=savepoint.epoch,
                latest_epoch=job.epoch,
                later_record_counts=dict(Counter(job.output_counts) - Counter(savepoint.output_counts)),
            )
    return None


def _get_digest(program: ProgramRef) -> str:
    return program.path[-DIGEST_LENGTH:]


def _encode_next_program(base: JobRecord, program: JobProgram) -> tuple[ProgramRef, bytes]:
    """Reuse only a path that base refers to. A delayed request can still delete any other earlier one."""
    reference, content = encode_program(program, base.name, f"{base.submitted_at_s * 1e6:.0f}-{base.version + 1}-")
    digest = reference.path.rpartition("-")[2]
    paths = (code.program.path for code in (get_current_version(base), *base.versions))
    reusable = (ProgramRef(path) for path in paths if _is_own_program(base, path) and path.endswith(digest))
    return next(reusable, reference), content


def _get_program_paths(record: JobRecord) -> set[str]:
    return {record.program.path, *(code.program.path for code in record.versions)}


def _is_own_program(record: JobRecord, path: str) -> bool:
    return path.startswith(f"{PROGRAM_PREFIX}/{record.name}@")
