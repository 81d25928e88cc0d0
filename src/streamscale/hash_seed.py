"""hash() and the order of a set must not depend on the process that runs a job's code."""

import os
import sys

HASH_SEED_ENVIRONMENT = {"PYTHONHASHSEED": "1"}


def restart_with_hash_seed() -> None:
    """Run the command again with the workers' seed, unless its environment sets one."""
    if not os.environ.keys() >= HASH_SEED_ENVIRONMENT.keys():
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | HASH_SEED_ENVIRONMENT)
