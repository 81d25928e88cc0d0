"""Selects the quick tier of the tests: those that need no server and no cluster, and are not marked as slow."""

import re
from functools import cache
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
_SERVER_FIXTURES = {"etcd_cluster", "kafka", "minio_server", "postgres_server"}
_SERVER_MODULE = re.compile(
    r"tests\.support\.(cluster|black_box|services|flink|kafka|kubernetes)|.*\.local_etcd|.*\.scenario\.bench|playwright"
)
_SLOW_DIRECTORIES = {"benchmarks", "expectations", "known_issues"}


def is_quick_test(item):
    is_slow = item.get_closest_marker("slow") or item.path.parent.name in _SLOW_DIRECTORIES
    return not (is_slow or _SERVER_FIXTURES.intersection(item.fixturenames) or _imports_server_module(item.path))


@cache
def _imports_server_module(path):
    modules = re.findall(r"^from ([\w.]+) import", path.read_text(), re.MULTILINE)
    paths = [ROOT_DIRECTORY / f"{module.replace('.', '/')}.py" for module in modules if module.startswith("tests.")]
    return any(map(_SERVER_MODULE.match, modules)) or any(map(_imports_server_module, filter(Path.exists, paths)))
