"""The endpoints for teams, and those with which `apply` compares and validates a fleet file."""

import time
from collections.abc import Callable

import structlog
from msgspec.structs import replace

from streamscale.cluster.controller.access import Caller
from streamscale.cluster.controller.change_tokens import ChangeToken
from streamscale.cluster.controller.endpoints import (
    read_record,
    record_user_action,
    register_endpoint,
    update_job,
    validate_submitted_name,
)
from streamscale.cluster.controller.job_changes import get_options, replace_options, validate_record_size
from streamscale.cluster.controller.leader import Leader
from streamscale.cluster.records import JobRecord
from streamscale.cluster.submission import SubmitRequest
from streamscale.cluster.team_api import (
    ChangePreview,
    JobDeclaration,
    JobOptions,
    TeamSettings,
    TeamStatus,
    TokenInfo,
    TokenSecrets,
)
from streamscale.cluster.time_slices import iterate_in_time_slices
from streamscale.graph.spec import validate_name
from streamscale.team_names import get_team_name, validate_team_name

logger = structlog.get_logger()


@register_endpoint("GET", "/teams", is_shared=True)
async def list_teams(leader: Leader, caller: Caller) -> list[TeamStatus]:
    """List the teams, by name."""
    names = [caller.team] if caller.team else sorted(leader.teams.records)
    teams = {name: TeamStatus(name=name, settings=leader.teams.records[name].settings) for name in names}
    for name, status in teams.items():
        status.usage = leader.team_usage.get(name, status.usage)
    for job in leader.list_job_statuses() if teams else ():
        if (team := teams.get(get_team_name(job.name))) and job.state not in ("cancelled", "finished"):
            team.job_count += 1
            team.reserved_slots += job.reserved_slots * (job.backend == "streamscale")
    return list(teams.values())


@register_endpoint("PUT", "/teams/{team}")
async def set_team_settings(leader: Leader, team: str, body: TeamSettings) -> TeamSettings:
    """Create a team, or replace its settings. It owns every job whose name starts with `TEAM.`."""
    validate_team_name(team)
    await leader.teams.update_record(team, lambda record: replace(record, settings=body))
    return body


@register_endpoint("GET", "/teams/{team}/tokens", is_private=True)
async def list_tokens(leader: Leader, team: str) -> list[TokenInfo]:
    """List a team's tokens, oldest first."""
    return [_describe_token(leader, team, token_id) for token_id in leader.teams.get_record(team).tokens]


@register_endpoint("PUT", "/teams/{team}/tokens/{token_id}")
async def add_token(leader: Leader, team: str, token_id: str, body: TokenSecrets) -> TokenInfo:
    """Accept a token for a team's jobs."""
    validate_name("token ID", token_id)
    leader.teams.get_record(team)
    await leader.teams.update_record(team, lambda record: record.add_token(token_id, body, time.time()))
    logger.info("token added", team=team, token_id=token_id)
    return _describe_token(leader, team, token_id)


@register_endpoint("DELETE", "/teams/{team}/tokens/{token_id}")
async def revoke_token(leader: Leader, team: str, token_id: str) -> TokenInfo:
    """Revoke a team's token and its viewer token."""
    leader.teams.get_record(team)
    await leader.teams.update_record(team, lambda record: record.revoke_token(token_id, time.time()))
    logger.info("token revoked", team=team, token_id=token_id)
    return _describe_token(leader, team, token_id)


@register_endpoint("GET", "/declarations", is_private=True, is_shared=True)
async def list_declarations(leader: Leader, caller: Caller) -> list[JobDeclaration]:
    """List the options of each job, and the digest of its code and parameters."""
    return [
        JobDeclaration(
            name=record.name,
            desired_state="finished"
            if record.is_finished and record.desired_state != "deleted"
            else record.desired_state,
            content_digest=record.origin.content_digest,
            options=get_options(record),
        )
        async for record in iterate_in_time_slices([job.record for job in leader.table.jobs.values()])
        if caller.can_see(record.name)
    ]


@register_endpoint("POST", "/jobs/{name}/preview")
async def preview_submission(leader: Leader, name: str, body: SubmitRequest) -> ChangePreview:
    """Get the refusal that a submission would get, without changing the job."""
    validate_submitted_name(leader, name)
    return ChangePreview(await leader.upgrades.submit_code(name, body, is_preview=True) is not None)


@register_endpoint("PUT", "/jobs/{name}/options")
async def set_options(leader: Leader, name: str, body: JobOptions, token: ChangeToken | None = None) -> JobOptions:
    """Replace all options of a job, and keep its code. An omitted option returns to its default."""
    previous = get_options(await read_record(leader, name))
    if await update_job(leader, name, _create_transform(leader, body), token):
        changes = ", ".join(body.describe_changes(previous))
        record_user_action(leader, name, "configure", f"A user applied {changes}.")
    return get_options(leader.table.jobs[name].record)


@register_endpoint("POST", "/jobs/{name}/options/preview")
async def preview_options(leader: Leader, name: str, body: JobOptions) -> ChangePreview:
    """Get the refusal that these options would get, without changing the job."""
    record = await read_record(leader, name)
    validate_record_size(record, changed := _create_transform(leader, body)(record))
    return ChangePreview(changed != record)


def _describe_token(leader: Leader, team: str, token_id: str) -> TokenInfo:
    stored = leader.teams.get_record(team).tokens[token_id]
    return TokenInfo(token_id, stored.secrets.note, stored.created_at_s, stored.revoked_at_s)


def _create_transform(leader: Leader, options: JobOptions) -> Callable[[JobRecord], JobRecord]:
    def transform_record(record: JobRecord) -> JobRecord:
        leader.upgrades.validate_bounds(record, changed := replace_options(record, options))
        return changed

    return transform_record
