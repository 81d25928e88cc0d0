"""Divides the objects of an S3 store among several servers, in every process of a benchmark cluster.

S3 does that behind one endpoint. A distributed MinIO is no substitute: during a restore, its servers sent each other
about 50 times the bytes that were requested. See journal/non-blocking-restore.md.
"""

import heapq
import json
import os
import zlib
from itertools import chain
from operator import itemgetter
from pathlib import Path

from obstore.store import S3Store

from streamscale.scenario.bench.wrapping import build_preload_environment

BUNDLE_PREFIXES = ("state", "output")
WEIGHTS_VARIABLE = "STORE_ENDPOINT_WEIGHTS"

create_client = S3Store.from_url


class ShardedClient:
    """The first endpoint holds the manifest log, so that no upload delays a commit. The others hold the bundles."""

    def __init__(self, url, **options):
        self._url, self._options, self._clients = url, options, {}
        (self._log_endpoint, _), *weights = json.loads(os.environ[WEIGHTS_VARIABLE]).items()
        self._bundle_endpoints = [endpoint for endpoint, weight in weights for _ in range(weight)]

    def __getattr__(self, name):
        def call_method(path, *arguments, **options):
            return getattr(self._get_client(self._select_endpoint(path)), name)(path, *arguments, **options)

        return call_method

    def list(self, prefix=None, **options):
        has_bundles = not prefix or prefix.startswith(BUNDLE_PREFIXES)
        endpoints = {self._log_endpoint, *(self._bundle_endpoints if has_bundles else ())}
        listings = [chain.from_iterable(self._get_client(each).list(prefix, **options)) for each in endpoints]
        return ([item] for item in heapq.merge(*listings, key=itemgetter("path")))

    def delete(self, paths):
        for endpoint in set(map(self._select_endpoint, paths)):
            self._get_client(endpoint).delete([path for path in paths if self._select_endpoint(path) == endpoint])

    def _select_endpoint(self, path):
        if not path.startswith(BUNDLE_PREFIXES):
            return self._log_endpoint
        return self._bundle_endpoints[zlib.crc32(path.encode()) % len(self._bundle_endpoints)]

    def _get_client(self, endpoint):
        if endpoint not in self._clients:
            self._clients[endpoint] = create_client(self._url, endpoint=endpoint, **self._options)
        return self._clients[endpoint]


def install_sharded_client():
    S3Store.from_url = ShardedClient


def build_sharding_environment(endpoint_weights):
    environment = build_preload_environment(install_sharded_client, str(Path(__file__).resolve().parent.parent))
    return environment | {WEIGHTS_VARIABLE: json.dumps(endpoint_weights)}
