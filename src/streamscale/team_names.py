"""A job named TEAM.NAME belongs to TEAM, if the cluster has such a team."""

import re

from streamscale.errors import InvalidInputError

TEAM_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,49}")


def validate_team_name(name: str) -> None:
    if not TEAM_NAME_PATTERN.fullmatch(name):
        raise InvalidInputError(
            f"team name {name!r} must have 1 to 50 letters, digits, '_' or '-', and start with a letter or digit"
        )


def get_team_name(job_name: str) -> str:
    """Return "" for a name without a dot."""
    team_name, separator, _ = job_name.partition(".")
    return team_name if separator else ""
