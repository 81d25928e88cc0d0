"""With this directory on PYTHONPATH, every process appends a line per store request to $STORE_REQUEST_LOG.

It wraps only public methods of ObjectStore, so it counts the requests of any release.
"""

import math
import os

from streamscale.storage.base import ObjectStore

KEYS_PER_PAGE = 1000
REQUEST_KINDS = {"put": "PUT", "create": "PUT", "get": "GET", "get_prefix": "GET", "get_ranges": "GET"}

descriptor = os.open(os.environ["STORE_REQUEST_LOG"], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
list_objects, delete = ObjectStore.list_objects, ObjectStore.delete


def log_requests(kind, path, request_count=1):
    os.write(descriptor, f"{kind} {path.partition('/')[0]}\n".encode() * request_count)


def wrap_method(method, kind):
    def send_request(store, path, *arguments):
        log_requests(kind, path)
        return method(store, path, *arguments)

    return send_request


def list_and_log(store, prefix, *arguments, **options):
    objects = list_objects(store, prefix, *arguments, **options)
    log_requests("LIST", prefix, 1 + len(objects) // KEYS_PER_PAGE)
    return objects


def delete_and_log(store, paths):
    if path_list := [paths] if isinstance(paths, str) else paths:
        log_requests("DELETE", path_list[0], math.ceil(len(path_list) / KEYS_PER_PAGE))
    delete(store, paths)


for name, kind in REQUEST_KINDS.items():
    setattr(ObjectStore, name, wrap_method(getattr(ObjectStore, name), kind))
ObjectStore.list_objects, ObjectStore.delete = list_and_log, delete_and_log
