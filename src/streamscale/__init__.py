"""A per-operator autoscaler for stateful stream jobs, and the stream engine that it rescales."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from streamscale.api.public import *  # noqa: F403
else:

    def __getattr__(name: str) -> object:
        # Deferred, so that commands which do not load a job start without NumPy.
        return getattr(importlib.import_module("streamscale.api.public"), name)
