"""Deploys a job's code: submissions and rollbacks, and the stored programs that they refer to."""

import asyncio
import time
import uuid
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from weakref import WeakValueDictionary

from msgspec.structs import replace

from streamscale.checkpoint.shard_state import CommittedJob, Savepoint
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.cluster import api
from streamscale.cluster.controller.compatibility import accept_data_losses, find_data_losses
from streamscale.cluster.controller.job_changes import apply_code, apply_options, get_current_version, restrict_settings
from streamscale.cluster.controller.job_table import JobTable
from streamscale.cluster.logged_records import load_logged_job, recover_record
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
from streamscale.cluster.submission import SourcePosition, StoredSubmission, SubmitRequest
from streamscale.engine.protocol import UNDECLARED_FIELDS, JobProgram
from streamscale.errors import InvalidInputError, NotFoundError
from streamscale.graph.spec import JobGraph
from streamscale.storage.base import ObjectNotFoundError, ObjectStore, StoreError

# A savepoint is offered only while it will outlast the restore.
SAVEPOINT_EXPIRY_MARGIN_S = 3600.0
DIGEST_LENGTH = 12


class Upgrades:
    """submit_code and roll_back return a sentence for the job's history, or "" if nothing changed."""

    def __init__(self, table: JobTable, store: ObjectStore) -> None:
        self._table = table
        self._store = store
        # By job. A change is checked against one version, and deletes programs that a concurrent one might need.
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def submit_code(self, name: str, request: SubmitRequest) -> str:
        async with self._locks.setdefault(name, asyncio.Lock()):
            if (base := await self._table.read_record(name)) is None:
                shard = choose_shard(name, request.graph, self._table.job_counts)
                base = JobRecord(name, request.graph, ProgramRef(""), shard, submitted_at_s=time.time())
                base = await asyncio.to_thread(recover_record, self._store, base)
                await self._require_parameters(base, request.program)
            dropped_state = _inherit_dropped_state(base, request) + await self._check_compatibility(base, request)
            program, content = encode_program(replace(request.program, dropped_state=dropped_state), name)
            origin = VersionOrigin(
                time.time(),
                dropped_state=dropped_state,
                included_paths=request.included_paths,
                excluded_names=request.excluded_names,
            )
            record = await self._deploy_code(
                base, content, lambda record: apply_code(apply_options(record, request), program, request.graph, origin)
            )
            if record is None:
                return ""
            return f"A user submitted {request.program.file_name}: version {record.version}, {_get_digest(program)}."

    async def roll_back(self, base: JobRecord, request: api.RollbackRequest) -> str:
        """Operators that were added since request.version are removed. The new savepoint keeps their state."""
        async with self._locks.setdefault(base.name, asyncio.Lock()):
            outcome = (request.expected_version + 1, request.version, request.restores_state)
            if (base.version, base.origin.rolled_back_to, base.origin.has_restored_state) == outcome:
                return ""
            _require_version(base, request.expected_version)
            target = _find_version(base, base.versions, request.version)
            program, restore = (await self.read_submission(base, target.version)).program, base.restore
            if request.restores_state:
                await self.read_positions(base, target.version)  # raises unless there is a savepoint
                restore = RestoreRequest(uuid.uuid4().hex, target.version)
            else:
                losses = [loss for loss in find_data_losses(base.graph, target.graph) if not loss.is_removal]
                dropped_paths = accept_data_losses(base.name, losses, request.dropped_state)
                dropped_paths += _select_uncomparable_fields(target.graph, request.dropped_state)
                program = replace(program, dropped_state=base.origin.dropped_state + dropped_paths)
            reference, content = encode_program(program, base.name)
            origin = replace(
                target.origin,
                deployed_at_s=time.time(),
                rolled_back_to=target.version,
                has_restored_state=request.restores_state,
                dropped_state=program.dropped_state,
            )

            def transform_record(record: JobRecord) -> JobRecord:
                settings = restrict_settings(record.settings, target.graph)
                record = replace(record, settings=settings, restore=restore, initial_demand=None)
                return apply_code(record, reference, target.graph, origin)

            await self._deploy_code(base, content, transform_record)
            subject = "code, state and offsets" if request.restores_state else "code"
            return f"A user restored the {subject} of version {target.version}, as version {base.version + 1}."

    async def list_versions(self, record: JobRecord) -> list[api.VersionInfo]:
        committed = (await asyncio.to_thread(load_logged_job, self._store, record)).committed
        return [
            api.VersionInfo(
                version=code.version,
                deployed_at_s=code.origin.deployed_at_s or record.submitted_at_s,
                digest=_get_digest(code.program),
                rolled_back_to=code.origin.rolled_back_to,
                savepoint=_describe_savepoint(committed, code.version),
            )
            for code in (*record.versions, get_current_version(record))
        ]

    async def read_positions(self, record: JobRecord, version: int) -> dict[str, SourcePosition]:
        for savepoint in (await asyncio.to_thread(load_logged_job, self._store, record)).committed.savepoints:
            if savepoint.version == version and _is_restorable(savepoint):
                return {
                    name: SourcePosition(
                        names, savepoint.offsets.get(name, {}), savepoint.partition_states.get(name, {})
                    )
                    for name, names in savepoint.partitions.items()
                }
        raise NotFoundError(f"version {version} of job {record.name!r} has no savepoint")

    async def read_submission(self, record: JobRecord, version: int) -> StoredSubmission:
        code = _find_version(record, (*record.versions, get_current_version(record)), version)
        try:
            program = decode_record(await asyncio.to_thread(self._store.get, code.program.path), JobProgram)
        except (ObjectNotFoundError, StoredFormatError) as error:
            raise NotFoundError(f"the code of version {version} of job {record.name!r} is lost: {error}") from error
        return StoredSubmission(
            program=program,
            graph=code.graph,
            included_paths=code.origin.included_paths,
            excluded_names=code.origin.excluded_names,
        )

    async def delete_programs(self, record: JobRecord) -> None:
        """Programs of format version 1 are not named after a job, and other jobs can share them."""
        objects = await asyncio.to_thread(self._store.list_objects, PROGRAM_PREFIX)
        paths = {info.path for info in objects if _is_own_program(record, info.path)} | _get_program_paths(record)
        others = (job.record for job in self._table.jobs.values() if job.record.desired_state != "deleted")
        await asyncio.to_thread(self._store.delete, list(paths.difference(*map(_get_program_paths, others))))

    async def _require_parameters(self, recovered: JobRecord, program: JobProgram) -> None:
        """A client cannot keep the parameters of a job whose record was lost, since it finds no such job."""
        if not recovered.program.path:
            return
        stored = (await self.read_submission(recovered, recovered.version)).program
        if missing_names := sorted(stored.parameters.keys() - program.parameters.keys()):
            raise InvalidInputError(
                f"job {recovered.name!r} continues from the checkpoint store, because the metadata store has no record "
                f"of it; pass its parameters again: {', '.join(missing_names)}"
            )

    async def _check_compatibility(self, record: JobRecord, request: SubmitRequest) -> tuple[str, ...]:
        """Return the paths of the fields that the submission drops."""
        if losses := list(find_data_losses(_complete_schemas(record.graph, request.previous_graph), request.graph)):
            logged = await asyncio.to_thread(load_logged_job, self._store, record)
            # The old code can still store data before it stops. The savepoint keeps that of a removed operator, but
            # a changed one would misread it.
            is_stopped = record.desired_state != "running" and not logged.committed.deployment.assignment.placement
            losses = [
                loss
                for loss in losses
                if loss.operator in logged.operators_with_data or not (loss.is_removal or is_stopped)
            ]
        return accept_data_losses(record.name, losses, request.dropped_state)

    async def _deploy_code(
        self, base: JobRecord, program_content: bytes, transform: Callable[[JobRecord], JobRecord]
    ) -> JobRecord | None:
        """Store the program, then the record. Return the record if it changed."""

        def transform_record(record: JobRecord | None) -> JobRecord:
            _require_version(record or base, base.version)
            return transform(record or base)

        # A refused change stores nothing.
        await asyncio.to_thread(self._store.put, transform_record(base).program.path, program_content)
        if not await self._table.update_record(base.name, transform_record):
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


def _inherit_dropped_state(base: JobRecord, request: SubmitRequest) -> tuple[str, ...]:
    """Without the previous state types, an undeclared field may be one that request removes, so it is not dropped."""
    if not base.program.path:
        return ()
    if request.previous_graph or any(operator.state_schema for operator in base.graph.operators):
        return base.origin.dropped_state
    # Stored values refer to the elements by index.
    return tuple("" if path == UNDECLARED_FIELDS else path for path in base.origin.dropped_state)


def _select_uncomparable_fields(graph: JobGraph, paths: tuple[str, ...]) -> tuple[str, ...]:
    """Return the paths of fields of operators without a schema, whose removal find_data_losses cannot detect."""
    prefixes = tuple(each.name + separator for each in graph.operators if not each.state_schema for separator in ".[")
    return tuple(path for path in paths if path.startswith(prefixes))


def _complete_schemas(stored: JobGraph, rebuilt: JobGraph | None) -> JobGraph:
    schemas = {operator.name: operator.state_schema for operator in (rebuilt or stored).operators}
    operators = (
        replace(each, state_schema=each.state_schema or schemas.get(each.name, "")) for each in stored.operators
    )
    return JobGraph(tuple(operators), stored.key_group_count)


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


def _get_program_paths(record: JobRecord) -> set[str]:
    return {record.program.path, *(code.program.path for code in record.versions)}


def _is_own_program(record: JobRecord, path: str) -> bool:
    return path.startswith(f"{PROGRAM_PREFIX}/{record.name}@")
