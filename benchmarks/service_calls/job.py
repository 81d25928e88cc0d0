"""Calls an HTTP service for each record, with `async def` or, if the parameter mode is "blocking", without."""

import functools
import http.client

import aiohttp

from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSource

parameters = get_context().parameters


@functools.cache
def get_session():
    return aiohttp.ClientSession(f"http://{parameters['address']}", connector=aiohttp.TCPConnector(limit=0))


@functools.cache
def get_connection():
    return http.client.HTTPConnection(parameters["address"])


async def call_asynchronously(record):
    async with get_session().get(f"/{record['id']}") as response:
        return int(await response.read())


def call_blocking(record):
    get_connection().request("GET", f"/{record['id']}")
    return int(get_connection().getresponse().read())


job = Job("service-calls")
events = job.source("events", JsonLinesSource(parameters["input"], key="key"))
events.key_by().map("call", call_blocking if parameters["mode"] == "blocking" else call_asynchronously).sink("replies")
