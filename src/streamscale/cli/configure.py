"""`streamscale configure`, `pause` and `resume`: change the autoscaling settings of a running job."""

import argparse

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_client_parser, create_client
from streamscale.cli.settings import RESETTABLE_SETTINGS, add_settings_arguments, build_settings_patch


def add_parser(subparsers: Subparsers) -> None:
    parser = add_client_parser(subparsers, "configure", "show or change a job's autoscaling settings")
    add_settings_arguments(parser)
    parser.add_argument(
        "--reset",
        action="append",
        default=[],
        choices=RESETTABLE_SETTINGS,
        metavar="SETTING",
        help="restore the default of one of: %(choices)s; repeatable",
    )
    parser.set_defaults(run=run_configure)
    pause_parser = add_client_parser(subparsers, "pause", "pause a job's autoscaling; the job keeps running")
    pause_parser.set_defaults(run=lambda arguments: _update_settings(arguments, {"paused": True}))
    resume_parser = add_client_parser(subparsers, "resume", "resume a job's autoscaling")
    resume_parser.set_defaults(run=lambda arguments: _update_settings(arguments, {"paused": False}))


def run_configure(arguments: argparse.Namespace) -> None:
    resets = {RESETTABLE_SETTINGS[name]: None for name in arguments.reset}
    patch = build_settings_patch(arguments)
    if "bounds" in resets and "bounds" in patch:  # A merge patch keeps the operators that it does not name.
        previous = create_client(arguments).get_job(arguments.job).settings.bounds
        patch["bounds"] = dict.fromkeys(previous) | patch["bounds"]
    _update_settings(arguments, resets | patch)


def _update_settings(arguments: argparse.Namespace, patch: dict[str, object]) -> None:
    from streamscale.cli.tables import print_json, print_settings

    print_result = print_json if arguments.json else print_settings
    print_result(create_client(arguments).update_settings(arguments.job, patch))
