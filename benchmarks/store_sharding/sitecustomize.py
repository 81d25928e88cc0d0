"""With this directory on PYTHONPATH, every process divides the objects of an S3 store among $STORE_ENDPOINTS by path.

S3 does that behind one endpoint. A distributed MinIO is no substitute: during a restore, its servers sent each other
about 50 times the bytes that were requested. See journal/non-blocking-restore.md.
"""

import heapq
import os
import zlib
from itertools import chain
from operator import itemgetter

from obstore.store import S3Store

create_client = S3Store.from_url


class ShardedClient:
    def __init__(self, url, **options):
        self._clients = [create_client(url, endpoint=each, **options) for each in os.environ["STORE_ENDPOINTS"].split()]

    def __getattr__(self, name):
        return lambda path, *arguments, **options: getattr(self._select_client(path), name)(path, *arguments, **options)

    def list(self, *arguments, **options):
        listings = [chain.from_iterable(client.list(*arguments, **options)) for client in self._clients]
        return ([item] for item in heapq.merge(*listings, key=itemgetter("path")))

    def delete(self, paths):
        for client in self._clients:
            if client_paths := [path for path in paths if self._select_client(path) is client]:
                client.delete(client_paths)

    def _select_client(self, path):
        return self._clients[zlib.crc32(path.encode()) % len(self._clients)]


S3Store.from_url = ShardedClient
