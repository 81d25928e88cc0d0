"""The check for a connector's optional library."""

import importlib.util

from streamscale.errors import InvalidInputError


def require_extra(extra: str, module_name: str) -> None:
    if importlib.util.find_spec(module_name) is None:
        raise InvalidInputError(
            f"this connector needs {module_name}; install streamscale with its {extra!r} extra "
            f"(in the checkout: scripts/install {extra})"
        )
