"""A Flink REST server in virtual time, with the behaviours of Flink 2.4 that an autoscaler must handle."""

import copy
import math
from dataclasses import dataclass

from aiohttp import web

JOB_ID = "a" * 32
START_TIME_S = 1_700_000_000.0


@dataclass
class MockVertex:
    name: str
    parallelism: int
    cost_s: float
    ship_strategy: str = "HASH"
    sharing_group: str = "default"
    state_bytes: int = 0
    max_parallelism: int = 120

    @property
    def id(self):
        return self.name.encode().hex().ljust(32, "0")[:32]


def build_error(status, *messages):
    return web.json_response({"errors": messages}, status=status)


class MockCluster:
    """Runs one job, whose vertices form a line. The first is the source."""

    def __init__(self, vertices, rate=1000.0, slot_count=32):
        self.vertices = vertices
        self.rate = rate
        self.slot_count = slot_count
        self.job_id = JOB_ID
        self.job_name = "orders"
        self.state = "RUNNING"
        self.scheduler_type = "Adaptive"
        self.has_backlog_metric = True
        self.has_checkpoints = True
        self.has_periodic_checkpoints = True
        self.is_only_restored = False  # the statistics have a restore, and no completed checkpoint
        self.idle_slot_job_ids = []  # the owner of each slot that is allocated, but runs no subtask
        self.state_backend = "EmbeddedRocksDBStateBackend"
        self.task_heap_bytes = 2**30  # of each TaskManager
        self.is_legacy_source = False
        self.authorization = None
        self.restart_pause_s = 2.0
        self.cooldown_until_s = 0.0
        self.metrics_frozen_until_s = 0.0
        self.checkpoints_cached_until_s = 0.0
        self.restored_checkpoint_age_s = 0.0
        self.silent_subtask_count = 0
        self.config = {"rest.port": "8081"}
        self.checkpoint_interval_s = 1
        self.checkpoint_count = 0
        self.put_error = None  # (status, whether the write applies)
        self.now_s = START_TIME_S
        self.backlog = 0.0
        self.bounds = {vertex.id: (1, vertex.parallelism) for vertex in vertices}
        self.requests = []
        self.restarts = []  # the parallelism after each
        self._restore_s = None
        self._served_metrics = {}
        self.start_execution(0.0)

    def get_parallelism(self):
        return [vertex.parallelism for vertex in self.vertices]

    def count_puts(self):
        return sum(method == "PUT" for method, _ in self.requests)

    def advance_time(self, duration_s):
        for _ in range(duration_s):
            if self.now_s % self.checkpoint_interval_s == 0:
                self._take_checkpoint()
            self.backlog += self.rate
            if self.now_s >= self._running_s and self.state == "RUNNING":
                self._process_second()
            self.now_s += 1

    def build_application(self):
        application = web.Application()
        application.router.add_route("*", "/{path:.*}", self._handle_request)
        return application

    def start_execution(self, pause_s):
        self._start_s, self._running_s = self.now_s, self.now_s + pause_s
        self._counters = {vertex.id: {"records": 0.0, "busy": 0.0, "backpressured": 0.0} for vertex in self.vertices}

    def _count_slots(self, parallelism):
        groups = {vertex.sharing_group for vertex in self.vertices}
        pairs = list(zip(self.vertices, parallelism, strict=True))
        return sum(max(count for vertex, count in pairs if vertex.sharing_group == group) for group in groups)

    def _list_slot_owners(self):
        return [self.job_id] * self._count_slots(self.get_parallelism()) + self.idle_slot_job_ids

    def _take_checkpoint(self):
        self.checkpoint_count += 1
        self._schedule_job()

    def _schedule_job(self):
        """Run at the upper bounds, or between the bounds if slots are short."""
        lower, target = map(list, zip(*(self.bounds[vertex.id] for vertex in self.vertices), strict=True))
        if self._count_slots(lower) > self.slot_count or self.now_s < self.cooldown_until_s:
            return
        while self._count_slots(target) > self.slot_count:
            target[max(range(len(target)), key=lambda index: target[index] - lower[index])] -= 1
        if target != self.get_parallelism():
            for vertex, parallelism in zip(self.vertices, target, strict=True):
                vertex.parallelism = parallelism
            self.restarts.append(target)
            self._restore_s = self.now_s
            self.start_execution(self.restart_pause_s)

    def _process_second(self):
        capacities = [vertex.parallelism / vertex.cost_s for vertex in self.vertices]
        record_count = min(self.backlog, *capacities)
        self.backlog -= record_count
        for index, vertex in enumerate(self.vertices):
            counters = self._counters[vertex.id]
            counters["records"] += record_count / vertex.parallelism
            counters["busy"] += record_count / capacities[index]
            if self.backlog and index < capacities.index(min(capacities)):
                counters["backpressured"] += 1 - record_count / capacities[index]

    def _fetch_metrics(self):
        if self.now_s < self.metrics_frozen_until_s or self.now_s <= self._running_s:
            return
        for vertex in self.vertices:
            counters = self._counters[vertex.id]
            busy_ms, backpressured_ms = int(counters["busy"] * 1000), int(counters["backpressured"] * 1000)
            values = {
                "accumulateBusyTimeMs": busy_ms,
                "accumulateBackPressuredTimeMs": backpressured_ms,
                "accumulateIdleTimeMs": (self.now_s - self._running_s) * 1000 - busy_ms - backpressured_ms,
                "numRecordsIn": counters["records"],
                "numRecordsOut": counters["records"],
                # Wrong, as they are for over a minute after a restart.
                "busyTimeMsPerSecond": 1000,
                "numRecordsInPerSecond": 0,
            }
            if vertex is self.vertices[0]:
                values |= {"numRecordsIn": 0, "Source__events.numRecordsOut": counters["records"]}
                if self.has_backlog_metric:
                    values["Source__events.pendingRecords"] = self.backlog / vertex.parallelism
                if self.is_legacy_source:
                    values["accumulateBusyTimeMs"] = math.nan
            self._served_metrics[vertex.id] = (max(1, vertex.parallelism - self.silent_subtask_count), values)

    def _get_metrics(self, vertex_id, query):
        subtask_count, values = copy.deepcopy(self._served_metrics.get(vertex_id, (0, {})))
        self._fetch_metrics()
        if "get" not in query:
            return [{"id": name} for name in values]
        names = query["get"].split(",")
        if any(name not in values for name in names):
            return []
        return [
            {"id": name, "max": "NaN", "avg": "NaN", "sum": "NaN"}
            if math.isnan(values[name])
            else {"id": name, "max": values[name], "avg": values[name], "sum": values[name] * subtask_count}
            for name in names
        ]

    def _get_details(self):
        task_state = "RUNNING" if self.now_s >= self._running_s and self.state == "RUNNING" else "INITIALIZING"
        vertices = [
            {
                "id": vertex.id,
                "name": vertex.name,
                "slotSharingGroupId": vertex.sharing_group,
                "parallelism": vertex.parallelism,
                "maxParallelism": vertex.max_parallelism,
                "start-time": int(self._start_s * 1000),
                "tasks": {task_state: vertex.parallelism},
            }
            for vertex in reversed(self.vertices)
        ]
        now_ms = int(self.now_s * 1000)
        return {"state": self.state, "schedulerType": self.scheduler_type, "now": now_ms, "vertices": vertices}

    def _get_plan(self):
        nodes = [{"id": self.vertices[0].id}]
        for upstream, vertex in zip(self.vertices, self.vertices[1:], strict=False):
            is_broken = vertex.ship_strategy == "FORWARD" and upstream.parallelism != vertex.parallelism
            edge = {"id": upstream.id, "ship_strategy": "REBALANCE" if is_broken else vertex.ship_strategy}
            nodes.append({"id": vertex.id, "inputs": [edge]})
        return {"plan": {"type": "STREAMING", "nodes": [] if self.state == "CREATED" else nodes[::-1]}}

    def _get_checkpoints(self):
        completed = {"id": 2, "trigger_timestamp": int(self.now_s * 1000)}
        if self.is_only_restored:
            return {"latest": {"restored": {"id": 1, "restore_timestamp": int(self._start_s * 1000)}}}
        if self._restore_s is None or self.now_s < self.checkpoints_cached_until_s:
            return {"latest": {"completed": completed, "restored": None}, "history": [completed]}
        restored = {"id": 1, "restore_timestamp": int(self._restore_s * 1000)}
        older = {"id": 1, "trigger_timestamp": int((self._restore_s - self.restored_checkpoint_age_s) * 1000)}
        return {"latest": {"completed": completed, "restored": restored}, "history": [completed, older]}

    def _put_requirements(self, body):
        if body.keys() != self.bounds.keys():
            return build_error(400, "RestHandlerException: The request is incomplete, missing job vertex.")
        status, is_applied = self.put_error or (200, True)
        if is_applied:
            self.bounds = {
                key: (value["parallelism"]["lowerBound"], value["parallelism"]["upperBound"])
                for key, value in body.items()
            }
        if status == 200:
            return web.json_response({})
        return build_error(status, "org.apache.flink.RestHandlerException: Injected failure.\n\tat Handler.java")

    async def _handle_request(self, request):
        self.requests.append((request.method, request.path_qs))
        if request.headers.get("Authorization") != self.authorization:
            return web.Response(status=401)
        if request.method == "PUT":
            return self._put_requirements(await request.json())
        match request.path.replace(f"/jobs/{self.job_id}", "/job").strip("/").split("/"):
            case ["overview"]:
                free_count = self.slot_count - len(self._list_slot_owners())
                body = {"taskmanagers": self.slot_count, "slots-total": self.slot_count, "slots-available": free_count}
            case ["taskmanagers"]:
                resources = {"slotsNumber": 1, "memoryConfiguration": {"taskHeap": self.task_heap_bytes}}
                body = {"taskmanagers": [{"id": f"host:{index}", **resources} for index in range(self.slot_count)]}
            case ["taskmanagers", taskmanager_id]:
                owners = self._list_slot_owners()[int(taskmanager_id.removeprefix("host:")) :][:1]
                body = {"allocatedSlots": [{"jobId": job_id} for job_id in owners]}
            case ["jobmanager", "config"]:
                body = [{"key": key, "value": value} for key, value in self.config.items()]
            case ["job", "checkpoints"] if request.method == "POST":
                self._take_checkpoint()
                return web.json_response({}, status=202)
            case ["jobs", "overview"]:
                body = {"jobs": [{"jid": self.job_id, "name": self.job_name, "state": self.state}]}
            case ["job"]:
                body = self._get_details()
            case ["job", "plan"]:
                body = self._get_plan()
            case ["job", "checkpoints"] if self.has_checkpoints:
                body = self._get_checkpoints() | {"counts": {"total": self.checkpoint_count}}
            case ["job", "checkpoints", "config"] if self.has_checkpoints:
                body = {"interval": self.checkpoint_interval_s * 1000 if self.has_periodic_checkpoints else 2**63 - 1}
                body["state_backend"] = self.state_backend
            case ["job", "checkpoints", "details", _]:
                body = {"tasks": {vertex.id: {"state_size": vertex.state_bytes} for vertex in self.vertices}}
            case ["job", "resource-requirements"] if self.scheduler_type != "Adaptive":
                return build_error(500, "Internal server error.", "java.lang.UnsupportedOperationException: scheduler")
            case ["job", "resource-requirements"]:
                body = {
                    key: {"parallelism": {"lowerBound": lower, "upperBound": upper}}
                    for key, (lower, upper) in self.bounds.items()
                }
            case ["job", "vertices", vertex_id, "subtasks", "metrics"]:
                body = self._get_metrics(vertex_id, request.query)
            case ["job", "vertices", _, "subtasktimes"]:
                body = {"subtasks": [{"timestamps": {"RUNNING": int(self._running_s * 1000)}}]}
            case _:
                return build_error(404, "Not found.")
        return web.json_response(body)
