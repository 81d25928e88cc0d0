"""State that release 0.4 wrote lacks the defaults of a Struct with omit_defaults, so those must not change."""

from contextlib import asynccontextmanager

import msgspec
import pytest
from msgspec.structs import replace

from streamscale.cluster.api import RollbackRequest
from streamscale.cluster.controller import endpoints
from streamscale.cluster.controller.leader import start_leader
from streamscale.cluster.submission import SubmitRequest
from streamscale.engine.state.omitted_defaults import encode_defaults, inherit_omitted_defaults
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import OperatorSpec
from streamscale.protocol.worker import JobProgram
from streamscale.submission.key_signatures import build_job_graph
from streamscale.submission.program import load_job
from tests.cluster.controller.test_job_lifecycle import CONFIG, skip_waiting_for_summaries  # noqa: F401
from tests.cluster.controller.test_nodes import acquire_term

CODE = """
import msgspec
from streamscale import Job
from streamscale.connectors import JsonLinesSource
class Account(msgspec.Struct, omit_defaults={omits}):
    {fields}
job = Job("job")
job.source("events", JsonLinesSource("input")).process("sum", print, state=dict[str, Account])
"""
OLD, NEW, PATH = "credit: int = 100", "credit: int = 0", "sum[].credit"
REFUSAL = r"default of sum\[\].credit"


def build_request(fields, omits=True, **options):
    program = JobProgram("job.py", CODE.format(fields=fields, omits=omits))
    return SubmitRequest(graph=build_job_graph(load_job(program)), program=program, **options)


async def submit_fields(leader, fields, **options):
    await endpoints.submit_job(leader, "job", build_request(fields, previous_graph=build_request(OLD).graph, **options))


@asynccontextmanager
async def open_leader(tmp_path, object_store):
    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        yield leader


async def submit_legacy_job(leader):
    request = build_request(OLD)
    operators = tuple(
        OperatorSpec(
            each.name, each.kind, each.inputs, state_signature=each.state_signature, state_schema=each.state_schema
        )
        for each in request.graph.operators
    )
    await endpoints.submit_job(leader, "job", replace(request, graph=replace(request.graph, operators=operators)))


@pytest.mark.parametrize("intermediate_count", [0, 2])
@pytest.mark.parametrize("fields", [NEW, "credit: int", "credit: int = msgspec.field(default_factory=int)"])
async def test_changed_default_is_refused(tmp_path, object_store, fields, intermediate_count):
    async with open_leader(tmp_path, object_store) as leader:
        await submit_legacy_job(leader)
        for index in range(intermediate_count):
            await submit_fields(leader, f"{OLD}; added: int = {index}", omits=False)
        with pytest.raises(InvalidInputError, match=REFUSAL):
            await submit_fields(leader, f"{fields}; added: int = 0")


@pytest.mark.parametrize(
    ("fields", "options"),
    [
        ("credit: float = 100.0", {}),
        (NEW, {"dropped_state": ("sum",)}),
        ("credit: str = ''", {"dropped_state": (PATH,)}),
    ],
)
async def test_change_that_alters_no_kept_value_is_accepted(tmp_path, object_store, fields, options):
    async with open_leader(tmp_path, object_store) as leader:
        await submit_legacy_job(leader)
        version = leader.table.jobs["job"].record.version
        await submit_fields(leader, fields, **options)
        assert leader.table.jobs["job"].record.version == version + 1


async def test_changed_default_is_refused_if_the_struct_lost_the_option_earlier(tmp_path, object_store):
    async with open_leader(tmp_path, object_store) as leader:
        await submit_legacy_job(leader)
        request = build_request(NEW, omits=False, previous_graph=build_request(OLD, omits=False).graph)
        with pytest.raises(InvalidInputError, match=REFUSAL):
            await endpoints.submit_job(leader, "job", request)


async def test_defaults_that_cannot_be_compared_need_acceptance(tmp_path, object_store):
    async with open_leader(tmp_path, object_store) as leader:
        await submit_legacy_job(leader)
        with pytest.raises(InvalidInputError, match=r"cannot be compared.* --keep-state sum"):
            await endpoints.submit_job(leader, "job", build_request(NEW))
        await endpoints.submit_job(leader, "job", build_request(NEW, kept_state=("sum",)))


async def test_rollback_of_an_accepted_change_needs_acceptance_too(tmp_path, object_store):
    async with open_leader(tmp_path, object_store) as leader:
        await submit_legacy_job(leader)
        await submit_fields(leader, NEW, kept_state=(PATH,))
        version = leader.table.jobs["job"].record.version
        request = RollbackRequest(version=version - 1, expected_version=version)
        with pytest.raises(InvalidInputError, match=REFUSAL):
            await endpoints.roll_back_job(leader, "job", request)
        await endpoints.roll_back_job(leader, "job", replace(request, kept_state=(PATH,)))


async def test_job_of_this_release_can_change_its_defaults(tmp_path, object_store):
    async with open_leader(tmp_path, object_store) as leader:
        for fields in (OLD, NEW, OLD):
            await submit_fields(leader, fields)
        assert len(leader.table.jobs["job"].record.versions) == 2


def build_nested_graph(omits, limit, is_tuple):
    item_type = msgspec.defstruct("Item", [("limit", int, 1)], frozen=True, omit_defaults=omits)
    field = ("item", tuple[item_type], (item_type(limit),)) if is_tuple else ("item", item_type, item_type(limit))
    defaults = encode_defaults(msgspec.defstruct("State", [field], omit_defaults=omits))
    source, operator = (graph := build_request(OLD).graph).operators
    return replace(graph, operators=(source, replace(operator, state_defaults=defaults)))


@pytest.mark.parametrize("is_tuple", [False, True])
def test_removal_of_omit_defaults_changes_no_nested_default(is_tuple):
    old = build_nested_graph(True, 1, is_tuple)
    new = inherit_omitted_defaults(old, build_nested_graph(False, 1, is_tuple), (), ())
    for previous in (old, new):
        with pytest.raises(InvalidInputError, match=r"default of sum\.item changed"):
            inherit_omitted_defaults(previous, build_nested_graph(False, 2, is_tuple), (), ())
