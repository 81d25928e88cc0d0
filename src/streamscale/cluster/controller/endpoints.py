"""The API's endpoints. Their annotations and docstrings also generate the OpenAPI description."""

import asyncio
import re
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.settings import DAY_S, JobSettings
from streamscale.checkpoint.layout import list_candidate_shards
from streamscale.checkpoint.repair import find_damaged_shards
from streamscale.cluster import api
from streamscale.cluster.controller.access import CLUSTER_CALLER, Caller, Scope
from streamscale.cluster.controller.archive import FLEET_NAME
from streamscale.cluster.controller.capacity_limits import describe_slot_limit
from streamscale.cluster.controller.change_tokens import ChangeToken, create_token
from streamscale.cluster.controller.job_changes import (
    get_submitted_graph,
    patch_settings,
    resolve_manual_parallelism,
)
from streamscale.cluster.controller.leader import Leader, get_worst_freshness_s
from streamscale.cluster.controller.status_reason import compute_busy_fractions, describe_bottleneck, describe_lag_cause
from streamscale.cluster.decision_history import create_entry
from streamscale.cluster.records import JobRecord
from streamscale.cluster.store_reads import OutputRequest, ReadTask, create_read_task
from streamscale.cluster.submission import SourcePosition, StoredSubmission, SubmitRequest
from streamscale.errors import InvalidInputError, NotFoundError
from streamscale.graph.assignment import get_node_ids
from streamscale.graph.spec import validate_name
from streamscale.storage.base import StoreError
from streamscale.versions import get_cluster_version

Handler = TypeVar("Handler", bound=Callable[..., Awaitable[object]])


@dataclass(frozen=True)
class Endpoint:
    """handler takes the leader, the path's parameters and, if it has a parameter `body`, the decoded request.

    A handler that changes a job also takes the request's ChangeToken, as `token`.
    One that lists jobs takes the `caller`, and omits those that it cannot see.
    """

    method: str
    path: str
    handler: Callable[..., Awaitable[object]]
    is_private: bool  # the response can hold secrets, so the viewer token is refused
    scope: Scope
    is_streamed: bool = False  # handler returns a ReadTask, whose frames are the response

    @property
    def request_type(self) -> Any:
        return self.handler.__annotations__.get("body")

    @property
    def changes_job(self) -> bool:
        return "token" in self.handler.__annotations__

    @property
    def response_type(self) -> Any:
        return self.handler.__annotations__["return"]


ENDPOINTS: list[Endpoint] = []


def register_endpoint(
    method: str, path: str, *, is_private: bool = False, is_shared: bool = False, is_streamed: bool = False
) -> Callable[[Handler], Handler]:
    """A team's token is refused, unless path names one of its jobs or is_shared is set."""
    scope: Scope = "job" if path.startswith("/jobs/{name}") else "shared" if is_shared else "cluster"

    def register_handler(handler: Handler) -> Handler:
        ENDPOINTS.append(Endpoint(method, api.API_PREFIX + path, handler, is_private, scope, is_streamed))
        return handler

    return register_handler


@register_endpoint("GET", "/cluster", is_shared=True)
async def get_cluster_status(leader: Leader, caller: Caller = CLUSTER_CALLER) -> api.ClusterStatus:
    """Get the fleet's totals."""
    now_s, statuses, fleet = time.time(), leader.list_job_statuses(), leader.archive.records[FLEET_NAME]
    spares = leader.driver.loop.spare_status
    node_counts = [point.node_count or 0 for point in fleet.timeline.points if point.t_s > now_s - DAY_S]
    basis = leader.saving_basis
    evaluated_at_s = min((job.evaluated_at_s for job in leader.table.jobs.values() if job.is_active), default=now_s)
    return api.ClusterStatus(
        time_s=now_s,
        controller_id=leader.config.controller_id,
        job_count=len(statuses),
        node_count=len(leader.nodes.nodes),
        max_nodes=leader.config.max_nodes,
        slot_count=sum(leader.nodes.get_capacity(node_id).slot_count for node_id in leader.nodes.nodes),
        reserved_slots=sum(status.reserved_slots for status in statuses if status.backend == "streamscale"),
        worst_freshness_s=get_worst_freshness_s(statuses),
        peak_node_count=max(node_counts, default=0),
        static_node_count=basis.static_node_count,
        spare_slots=spares.ready_slots,
        spare_target_slots=spares.target_slots,
        spare_reason=spares.reason,
        holds=[
            hold
            for name in filter(caller.can_see, leader.driver.list_jobs_with_holds())
            for hold in leader.driver.list_holds(name)
        ],
        machine_saving=basis.saving,
        saving_basis=basis,
        max_evaluation_age_s=now_s - evaluated_at_s,
        deferred=fleet.deferred,
        refused=fleet.refused,
        cluster_version=get_cluster_version(),
        upgrade_reason=leader.version_gate.reason,
    )


@register_endpoint("GET", "/timeline", is_shared=True)
async def get_fleet_timeline(leader: Leader) -> list[api.TimelinePoint]:
    """Get the fleet's traffic, nodes, backlog and worst freshness over the last day."""
    return leader.archive.records[FLEET_NAME].timeline.get_points_with_gaps()


@register_endpoint("GET", "/nodes", is_shared=True)
async def list_nodes(leader: Leader, caller: Caller = CLUSTER_CALLER) -> list[api.NodeStatus]:
    """List the nodes that the cluster holds."""
    footprints = {node_id: leader.driver.loop.get_node_footprints(node_id) for node_id in leader.nodes.nodes}
    return [
        api.NodeStatus(
            node_id=node_id,
            state=node.state,
            requested_at_s=node.allocation.requested_at_s,
            slot_count=leader.nodes.get_capacity(node_id).slot_count,
            reserved_slots=sum(footprint.reserved_slots for footprint in footprints[node_id].values()),
            jobs=sorted(filter(caller.can_see, footprints[node_id])),
            speed=leader.driver.get_node_speed(node_id),
            zone=node.allocation.zone,
        )
        for node_id, node in leader.nodes.nodes.items()
    ]


@register_endpoint("GET", "/nodes/ledger")
async def get_node_ledger(leader: Leader) -> list[api.NodeLedgerEntry]:
    """List when each node of the last two days was requested and released."""
    return leader.nodes.get_ledger()


@register_endpoint("POST", "/nodes/{node_id}/drain")
async def drain_node(leader: Leader, node_id: str) -> list[api.NodeStatus]:
    """Move every subtask off a node, then release it."""
    await leader.nodes.drain_node(node_id)
    return await list_nodes(leader)


@register_endpoint("GET", "/jobs", is_shared=True)
async def list_jobs(leader: Leader, caller: Caller) -> list[api.JobStatus]:
    """List all jobs, by name."""
    return sorted(
        (each for each in leader.list_job_statuses() if caller.can_see(each.name)), key=lambda status: status.name
    )


@register_endpoint("GET", "/jobs/{name}")
async def get_job(leader: Leader, name: str) -> api.JobDetail:
    """Get a job's graph, settings and status, and why each operator has its parallelism."""
    if name in leader.external.jobs:
        detail = leader.external.jobs[name].get_detail(time.time())
        return replace(detail, lag_cause=describe_lag_cause(detail, ""))
    if (job := leader.table.jobs.get(name)) is None:
        raise NotFoundError(f"there is no job {name!r}")
    decision = leader.driver.get_decision(name)
    metrics = job.summary.metrics.operators if job.summary and job.summary.metrics else {}
    detail = api.JobDetail(
        status=leader.driver.build_status(job, time.time()),
        graph=job.get_deployed_graph(),
        settings=job.record.settings,
        parallelism=job.parallelism,
        operators=leader.driver.explain_job(name),
        decision_action=decision.action if decision else "",
        decision_reason=decision.reason if decision else "",
        decision_time_s=decision.time_s if decision else None,
        job_id=job.record.job_id,
        version=job.record.version,
        rolled_back_to=job.record.origin.rolled_back_to,
        busy_fractions=compute_busy_fractions(job.graph, job.placement, metrics),
        headroom=leader.driver.get_headroom(name),
        spare_reason=leader.driver.loop.spare_status.reason,
        holds=leader.driver.list_holds(name),
        messages=list(filter(None, [describe_slot_limit(leader.driver.loop, name)])),
    )
    loop, bottleneck = leader.driver.loop, ""
    if name in loop.jobs and job.placement:
        speeds = loop.node_speeds.get_current_speeds(get_node_ids(job.placement))
        bottleneck = describe_bottleneck(loop.jobs[name].work.bottlenecks, job.placement, speeds)
    error, interval_s = leader.nodes.provisioning_error, job.record.checkpoint_interval_s
    return replace(detail, lag_cause=describe_lag_cause(detail, error, interval_s, bottleneck))


@register_endpoint("GET", "/jobs/{name}/logs", is_private=True)
async def get_logs(leader: Leader, name: str) -> list[api.LogLine]:
    """List a job's latest failures and recoveries, and the latest lines that its code printed, oldest first."""
    await get_job(leader, name)
    return leader.archive.get_log(name)


@register_endpoint("GET", "/jobs/{name}/history")
async def get_history(leader: Leader, name: str) -> list[api.HistoryEntry]:
    """List a job's latest decisions, code versions, crashes and recoveries, oldest first."""
    await get_job(leader, name)
    return leader.archive.get_history(name)


@register_endpoint("GET", "/jobs/{name}/timeline")
async def get_job_timeline(leader: Leader, name: str) -> list[api.TimelinePoint]:
    """Get a job's traffic, parallelism, backlog and freshness over the last day."""
    await get_job(leader, name)
    return leader.archive.records[name].timeline.get_points_with_gaps()


@register_endpoint("GET", "/jobs/{name}/output-location")
async def get_output_location(leader: Leader, name: str) -> api.OutputLocation:
    """Get the checkpoint store and shard of a job's committed output, or of the damaged log that blocks its name."""
    job = leader.table.jobs.get(name)
    if job is None and name not in leader.external.jobs and (shard := await _find_unused_damaged_shard(leader, name)):
        return api.OutputLocation(leader.config.access.store_url, shard)
    record = _require_engine_job(leader, name, job.record if job else None)
    return api.OutputLocation(leader.config.access.store_url, record.shard)


@register_endpoint("POST", "/jobs/{name}/output", is_streamed=True)
async def read_output(leader: Leader, name: str, body: OutputRequest) -> ReadTask:
    """Stream a job's committed output, as the frames of `streamscale.cluster.store_reads`."""
    detail = await get_job(leader, name)
    return create_read_task(await get_output_location(leader, name), detail, body)


@register_endpoint("POST", "/jobs/{name}/change-token")
async def create_change_token(leader: Leader, name: str) -> api.ChangeTokenResponse:
    """Get a value for the Streamscale-Change-Token header, with which a change applies once, and before any other."""
    validate_name("job name", name)
    if name in leader.external.jobs:
        return api.ChangeTokenResponse("")
    return api.ChangeTokenResponse(create_token(await leader.upgrades.find_record(name)).encode_text())


@register_endpoint("PUT", "/jobs/{name}")
async def submit_job(leader: Leader, name: str, body: SubmitRequest, token: ChangeToken | None = None) -> api.JobDetail:
    """Start a job, resume a cancelled one, or replace a job's code and keep its state."""
    validate_submitted_name(leader, name)
    if entry := await leader.upgrades.submit_code(name, body, token):
        leader.archive.add_entry(name, entry)
    return await get_job(leader, name)


@register_endpoint("GET", "/jobs/{name}/versions")
async def list_versions(leader: Leader, name: str) -> list[api.VersionInfo]:
    """List the latest versions of a job's code, oldest first, with the savepoint that each one left."""
    return await leader.upgrades.list_versions(await read_record(leader, name))


@register_endpoint("GET", "/jobs/{name}/versions/{version}", is_private=True)
async def get_submission(leader: Leader, name: str, version: str) -> StoredSubmission:
    """Get the code, files and parameters of a version, which is a number or `current`."""
    validate_name("job name", name)
    found = await leader.upgrades.find_record(name)
    record = _require_engine_job(leader, name, found if found.program.path else None)
    return await leader.upgrades.read_submission(record, _parse_version(record, version))


@register_endpoint("GET", "/jobs/{name}/versions/{version}/positions", is_private=True)
async def get_source_positions(leader: Leader, name: str, version: str) -> dict[str, SourcePosition]:
    """Get the position of each source in the savepoint that a version left."""
    record = await read_record(leader, name)
    return await leader.upgrades.read_positions(record, _parse_version(record, version))


@register_endpoint("POST", "/jobs/{name}/rollback")
async def roll_back_job(
    leader: Leader, name: str, body: api.RollbackRequest, token: ChangeToken | None = None
) -> api.JobDetail:
    """Run an earlier version of a job's code, optionally from the state and offsets that it left."""
    if entry := await leader.upgrades.roll_back(await read_record(leader, name), body, token):
        leader.archive.add_entry(name, entry)
    return await get_job(leader, name)


@register_endpoint("POST", "/jobs/{name}/rollback/preview")
async def preview_rollback(leader: Leader, name: str, body: api.RollbackRequest) -> api.RollbackPreview:
    """Get the effect of a rollback, or its refusal, without changing the job."""
    return (await leader.upgrades.plan_rollback(await read_record(leader, name), body)).preview


@register_endpoint("DELETE", "/jobs/{name}")
async def delete_job(leader: Leader, name: str, token: ChangeToken | None = None) -> api.JobDetail:
    """Stop a job, and delete its code, state, savepoints, committed output and history."""
    external = leader.external.jobs.get(name)
    if external and (detail := external.get_detail(time.time())).status.state in ("cancelled", "failing", "unknown"):
        await leader.external.delete_job(name)
        return detail
    desired_state = (await read_record(leader, name)).desired_state
    with suppress(StoreError):  # The metadata store can be on the same full disk.
        await asyncio.to_thread(leader.store.release_space)
    if desired_state != "deleted":
        await update_job(
            leader, name, lambda record: replace(record, desired_state="deleted", manual_parallelism=None), token
        )
    return await get_job(leader, name)


@register_endpoint("POST", "/jobs/{name}/cancel")
async def cancel_job(leader: Leader, name: str, token: ChangeToken | None = None) -> api.JobDetail:
    """Stop a job. Its state and committed output are kept."""
    if await update_job(
        leader, name, lambda record: replace(record, desired_state="cancelled", manual_parallelism=None), token
    ):
        record_user_action(leader, name, "cancel", "A user cancelled the job.")
    return await get_job(leader, name)


@register_endpoint("PATCH", "/jobs/{name}/settings")
async def update_settings(
    leader: Leader, name: str, body: dict[str, Any], token: ChangeToken | None = None
) -> JobSettings:
    """Change a job's settings with a JSON merge patch. null resets a setting."""
    if external := leader.external.jobs.get(name):
        previous = external.settings or external.detail.settings
        settings = patch_settings(previous, body, external.detail.graph)
        if is_changed := settings != previous:
            await leader.external.save_settings(name, settings)
    else:

        def transform_record(record: JobRecord) -> JobRecord:
            changed = replace(record, settings=patch_settings(record.settings, body, get_submitted_graph(record)))
            leader.upgrades.validate_bounds(record, changed)
            return changed

        is_changed = await update_job(leader, name, transform_record, token)
        settings = leader.table.jobs[name].record.settings
    if is_changed:
        changes = ", ".join(f"{key} = {msgspec.json.encode(value).decode()}" for key, value in body.items())
        record_user_action(leader, name, "configure", f"A user set {changes}.")
    return settings


@register_endpoint("PATCH", "/jobs/{name}/variables")
async def set_variables(
    leader: Leader, name: str, body: dict[str, str], token: ChangeToken | None = None
) -> dict[str, str]:
    """Set variables that the job's running code can read."""
    await update_job(leader, name, lambda record: replace(record, variables=record.variables | body), token)
    return leader.table.jobs[name].record.variables


@register_endpoint("POST", "/jobs/{name}/rescale")
async def rescale_job(
    leader: Leader, name: str, body: api.RescaleRequest, token: ChangeToken | None = None
) -> api.JobDetail:
    """Request a parallelism for some operators. The job's history shows the outcome."""

    def transform_record(record: JobRecord) -> JobRecord:
        if record.desired_state != "running":
            raise InvalidInputError(f"job {name!r} is cancelled")
        parallelism = resolve_manual_parallelism(get_submitted_graph(record), record.settings, body.parallelism)
        return replace(record, manual_parallelism=(record.manual_parallelism or {}) | parallelism)

    if external := leader.external.jobs.get(name):
        detail = external.detail
        if external.has_ended:
            raise InvalidInputError(f"job {name!r} has ended; its state is {detail.status.state}")
        external.manual_parallelism = resolve_manual_parallelism(detail.graph, detail.settings, body.parallelism)
    else:
        await update_job(leader, name, transform_record, token)
    return await get_job(leader, name)


@register_endpoint("PUT", "/jobs/{name}/external-report")
async def report_external_job(leader: Leader, name: str, body: api.ExternalJobReport) -> api.ExternalJobControls:
    """Report a job on another backend, such as Flink, and get the controls that users have set for it."""
    validate_name("job name", name)
    if name != body.detail.status.name:
        raise InvalidInputError(f"the report is for job {body.detail.status.name!r}; expected {name!r}")
    if name in leader.table.jobs:
        raise InvalidInputError(f"job name {name!r} is used by a streamscale job")
    for operator in body.detail.status.state_bytes:
        validate_name("operator name", operator)
    return await leader.external.accept_report(body)


def validate_submitted_name(leader: Leader, name: str) -> None:
    validate_name("job name", name)
    if name in leader.external.jobs:
        raise InvalidInputError(f"job name {name!r} is used by a job on another backend")


async def update_job(
    leader: Leader, name: str, transform: Callable[[JobRecord], JobRecord], token: ChangeToken | None
) -> bool:
    def transform_record(stored: JobRecord | None) -> JobRecord:
        if (record := _require_engine_job(leader, name, stored)).desired_state == "deleted":
            raise InvalidInputError(f"job {name!r} is being deleted")
        return transform(record)

    return await leader.table.update_record(name, transform_record, token)


def _parse_version(record: JobRecord, text: str) -> int:
    if not re.fullmatch("current|[0-9]{1,18}", text):
        raise InvalidInputError(f"version is {text!r}; expected a number or 'current'")
    return record.version if text == "current" else int(text)


async def read_record(leader: Leader, name: str) -> JobRecord:
    return _require_engine_job(leader, name, await leader.table.read_record(name))


async def _find_unused_damaged_shard(leader: Leader, name: str) -> str | None:
    """A shard with jobs is repaired through one of them, whose status shows whether a coordinator still runs it."""
    with suppress(InvalidInputError, StoreError):
        validate_name("job name", name)
        shards = await asyncio.to_thread(list_candidate_shards, leader.store, name)
        damages = await asyncio.to_thread(find_damaged_shards, leader.store, shards)
        return min(damages.keys() - {job.record.shard for job in leader.table.jobs.values()}, default=None)
    return None


def _require_engine_job(leader: Leader, name: str, record: JobRecord | None) -> JobRecord:
    if name in leader.external.jobs:
        raise InvalidInputError(f"job {name!r} runs on another backend, which does not support this request")
    if record is None:
        raise NotFoundError(f"there is no job {name!r}")
    return record


def record_user_action(leader: Leader, name: str, action: str, reason: str) -> None:
    leader.archive.add_entry(name, create_entry(time.time(), action, reason))
