"""Runs the function that wrapping.build_preload_environment names, before the process imports anything else."""

import os
import pkgutil
import sys
from importlib.machinery import PathFinder
from importlib.util import module_from_spec

if __name__ == "sitecustomize":
    pkgutil.resolve_name(os.environ["STREAMSCALE_PRELOAD"])()
    # This module hides any other of its name.
    other_paths = [path for path in sys.path if path != os.path.dirname(__file__)]
    if (spec := PathFinder.find_spec(__name__, other_paths)) and spec.loader:
        spec.loader.exec_module(module_from_spec(spec))
