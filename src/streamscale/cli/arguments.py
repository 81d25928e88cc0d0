"""Arguments and argument types that several commands share."""

import argparse
import math
from typing import TypeAlias

Subparsers: TypeAlias = "argparse._SubParsersAction[argparse.ArgumentParser]"


def add_rescale_mode_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--rescale-mode",
        choices=("live", "restart"),
        help="live moves key groups while the job runs; restart stops the job and restores it from a checkpoint",
    )


def add_state_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--drop-state",
        action="append",
        default=[],
        metavar="PATH",
        help="drop the stored data of this OPERATOR, or of an OPERATOR.FIELD that the code cannot keep; repeatable",
    )
    parser.add_argument(
        "--keep-state",
        action="append",
        default=[],
        metavar="OPERATOR",
        help="keep its state although its key is derived differently, because the keys are the same; "
        "OPERATOR.FIELD accepts a changed default; repeatable",
    )


def parse_count(text: str, minimum: int = 0, maximum: int = 10**9) -> int:
    if not (text.isdecimal() and minimum <= int(text) <= maximum):
        raise argparse.ArgumentTypeError(f"{text!r} is not an integer from {minimum} to {maximum:,}")
    return int(text)


def parse_positive_count(text: str) -> int:
    return parse_count(text, minimum=1)


def parse_number(text: str) -> float:
    try:
        value = float(text)
    except ValueError:
        value = math.nan
    if not 0 <= value < math.inf:
        raise argparse.ArgumentTypeError(f"{text!r} is not a finite number >= 0")
    return value


def parse_positive_number(text: str) -> float:
    if not (value := parse_number(text)):
        raise argparse.ArgumentTypeError(f"{text!r} is not a number > 0")
    return value


def parse_assignment(text: str) -> tuple[str, str]:
    name, separator, value = text.partition("=")
    if not (name and separator):
        raise argparse.ArgumentTypeError(f"{text!r} is not NAME=VALUE")
    return name, value
