"""Collections, expiry, processing timers and a combined window on real processes, through a rescale and a crash."""

import json
import os
import signal
from collections import Counter, defaultdict

from streamscale.autoscaler.settings import JobSettings
from tests.support.cluster import OutputReader, rescale_and_wait, start_cluster, submit_file
from tests.support.waiting import wait_until

JOB = """
import os
from streamscale import Job, MapState, get_context
from streamscale.connectors import JsonLinesSource

def count_viewers(view, context):
    context.state[view["viewer"]] = True
    if view["is_last"]:
        context.processing_timers.add(context.processing_time_ms + 500)
    yield {"title": context.key, "count": len(context.state), "pid": os.getpid()}

def report_silence(context):
    yield {"title": context.key, "count": "silent"}

def add_viewer(viewers, view):
    viewers[view["viewer"]] = True
    return viewers

def merge_viewers(first, second):
    first.update(second)
    return first

job = Job("viewers")
source = JsonLinesSource(get_context().parameters["input"], key="title", time="at", time_format="ms", max_delay_s=0)
views = job.source("views", source)
state = MapState[int, bool]
views.process("recent", count_viewers, state=state, ttl_s=4, on_processing_timer=report_silence).sink("counts")
windows = views.window(
    "unique", size_s=2, state=state, add=add_viewer, merge=merge_viewers, combine=True, result=lambda _, each: len(each)
)
windows.key_by(lambda count: count % 2).process("seen", lambda count, _: [count], state=int).sink("windows")
"""
START_MS, TITLE_COUNT, EVENT_COUNT = 1_700_000_000_000, 3, 12_001


def test_output_is_exact_through_a_rescale_and_a_crash(tmp_path):
    views = [
        {"at": START_MS + index, "title": index % TITLE_COUNT, "viewer": index**2 % 9973, "is_last": index == 12_000}
        for index in range(EVENT_COUNT)
    ]
    (tmp_path / "input").mkdir()
    (tmp_path / "job.py").write_text(JOB)
    with start_cluster(tmp_path, max_nodes=2) as cluster, (tmp_path / "input" / "views.jsonl").open("a") as file:
        client, parameters = cluster.create_client(timeout_s=60), {"input": str(tmp_path / "input")}
        name = submit_file(client, tmp_path / "job.py", parameters, settings=JobSettings(paused=True))
        assert not client.get_job(name).graph.list_undescribed_keys()
        counts, windows = (OutputReader(client, name, sink) for sink in ("counts", "windows"))
        for start in range(0, EVENT_COUNT, 4500):
            file.writelines(json.dumps(view) + "\n" for view in views[start : start + 4500])
            file.flush()
            wait_until(lambda start=start: len(counts.read_records()) > start)
            if start == 0:
                rescale_and_wait(client, name, {"recent": 2, "unique-combine": 2, "unique": 2})
            elif start == 4500:
                os.kill(counts.read_records()[-1]["pid"], signal.SIGKILL)
        wait_until(lambda: len(counts.read_records()) > EVENT_COUNT and len(windows.read_records()) >= 6 * TITLE_COUNT)

    times_ms, window_viewers, expected, actual = (
        defaultdict(dict),
        defaultdict(set),
        defaultdict(list),
        defaultdict(list),
    )
    for view in views:
        (viewers := times_ms[view["title"]]).pop(view["viewer"], None)
        viewers[view["viewer"]] = view["at"]
        while next(iter(viewers.values())) + 4000 <= view["at"]:
            del viewers[next(iter(viewers))]
        expected[view["title"]].append(len(viewers))
        if not view["is_last"]:
            window_viewers[view["title"], view["at"] // 2000].add(view["viewer"])
    for record in counts.read_records():
        actual[record["title"]].append(record["count"])
    assert actual == expected | {0: [*expected[0], "silent"]}
    assert Counter(windows.read_records()) == Counter(map(len, window_viewers.values()))
