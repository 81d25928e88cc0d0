"""`streamscale state`: prints a key's state from the latest checkpoint. The job's code runs here, to decode it."""

import argparse
import re
import sys
from typing import Any

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_connection_arguments, create_client
from streamscale.errors import InvalidInputError, NotFoundError


def add_parser(subparsers: Subparsers) -> None:
    parser = subparsers.add_parser("state", help="print a key's committed state and timers as JSON Lines")
    parser.add_argument("job", metavar="JOB", help="the job's name")
    parser.add_argument("operator", metavar="OPERATOR", help="a stateful operator")
    parser.add_argument("--key", required=True, help="a number finds both the integer and the string")
    add_connection_arguments(parser)
    parser.set_defaults(run=run_state)


def run_state(arguments: argparse.Namespace) -> None:
    from streamscale.cli.job_data import read_job_data
    from streamscale.cli.job_loading import activate_requirements, load_stored_job
    from streamscale.cluster.store_reads import StateChunks, StateRequest
    from streamscale.engine.operators.base import StatefulOperator
    from streamscale.engine.operators.inspection import describe_keys
    from streamscale.graph.key_groups import get_key_groups, hash_keys
    from streamscale.records.batch import build_keys

    client, name, keys = create_client(arguments), arguments.operator, _list_keys(arguments.key)
    submission = client.get_submission(arguments.job)
    activate_requirements(submission.require_program(), may_restart=True)
    with load_stored_job(submission.require_program()) as job:
        implementations = ((vertex.spec.name, vertex.implementation) for vertex in job.vertices)
        operators = {key: each for key, each in implementations if isinstance(each, StatefulOperator)}
        if name not in operators:
            raise InvalidInputError(
                f"OPERATOR must be one of the stateful ones: {', '.join(operators) or 'it has none'}"
            )
        key_groups = get_key_groups(hash_keys(build_keys(keys))[0], submission.graph.key_group_count).tolist()
        request = StateRequest(name, operators[name].schema, key_groups, submission.version)
        [stored] = [frame for frame in read_job_data(client, arguments.job, request) if isinstance(frame, StateChunks)]
        mask = request.build_mask(submission.graph.key_group_count)
        entries = describe_keys(name, operators[name], stored.epoch, mask, stored.chunks, keys)
        lines = [_encode_entry(entry | {"epoch": stored.epoch}) for entry in entries]
    if not lines:
        raise NotFoundError(f"key {arguments.key!r} has no state in operator {name!r} at epoch {stored.epoch}")
    sys.stdout.buffer.writelines(lines)


def _list_keys(text: str) -> list[int | str]:
    if re.search("[\ud800-\udfff]", text):
        raise InvalidInputError(f"--key {text!r} is not valid UTF-8")
    is_integer = re.fullmatch("-?[0-9]{1,19}", text) and -(2**63) <= int(text) < 2**63
    return [int(text), text] if is_integer else [text]


def _encode_entry(entry: dict[str, Any]) -> bytes:
    """Print a value as a sink would commit it."""
    from streamscale.records.encoding import encode_json_lines, encode_output_values
    from streamscale.records.tagged_values import decode_tagged

    try:
        return encode_json_lines(decode_tagged(encode_output_values([entry])))
    except TypeError:
        return encode_json_lines([entry | {"state": repr(entry["state"])}])
