import pytest

from streamscale.checkpoint.shard_state import CommittedJob
from streamscale.cluster.coordinator.epochs.acknowledgements import EpochTracker
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.graph.watermark import Watermark
from streamscale.protocol.worker import EpochDone, SourceTime, StartEpoch

NODE_IDS = ("a", "b")
GRAPH = JobGraph(
    (
        OperatorSpec("events", "source"),
        OperatorSpec("lookup", "source"),
        OperatorSpec("count", "window", (Edge("events", "hash"),)),
        OperatorSpec("merged", "window", (Edge("count", "hash"), Edge("lookup", "hash"))),
    ),
    8,
)


def open_epoch(tracker):
    watermarks = tracker.watermarks.plan_epoch(lambda _: 100, 0.0)
    start = StartEpoch(1, tracker.started_epoch + 1, 1, True, watermarks, {}, tracker.admit_partitions())
    tracker.open_epoch(start, NODE_IDS, 0.0)
    return start.epoch


def complete_epoch(tracker, epoch, first_fields, second_fields):
    for node_id, fields in zip(NODE_IDS, (first_fields, second_fields), strict=True):
        tracker.add_report(node_id, EpochDone(1, epoch, due_ranges={"count": [], "merged": []}, **fields), 0.0)
    return tracker.take_checkpoint()


def run_epoch(tracker, first_fields, second_fields):
    return complete_epoch(tracker, open_epoch(tracker), first_fields, second_fields)


def test_checkpoints_complete_in_order():
    tracker = EpochTracker(GRAPH, CommittedJob(), 0.0)
    first, second = open_epoch(tracker), open_epoch(tracker)
    assert complete_epoch(tracker, second, {}, {}) is None
    assert [complete_epoch(tracker, first, {}, {}).epoch, tracker.take_checkpoint().epoch] == [first, second]


def test_partition_gets_one_index_however_often_it_is_reported():
    tracker = EpochTracker(GRAPH, CommittedJob(partitions={"events": ["old"]}), 0.0)
    discovery = {"discovered_partitions": {"events": ["new"]}}
    drafts = [run_epoch(tracker, discovery, discovery) for _ in range(3)]
    assert [draft.new_partitions for draft in drafts] == [{}, {"events": ["new"]}, {}]
    assert tracker.partitions == {"events": ["old", "new"]}


def test_admission_has_only_the_latest_discoveries_of_workers_that_knew_all_partitions():
    def complete_discovery(epoch, name):
        complete_epoch(tracker, epoch, {"discovered_partitions": {"events": [name]}}, {})

    tracker = EpochTracker(GRAPH, CommittedJob(partitions={"events": ["old"]}), 0.0)
    first, second, third = (open_epoch(tracker) for _ in range(3))
    complete_discovery(first, "at 10 bytes")
    complete_discovery(second, "at 20 bytes")
    admitting = open_epoch(tracker)
    complete_discovery(third, "at 30 bytes")
    open_epoch(tracker)
    complete_discovery(admitting, "next")
    open_epoch(tracker)
    assert tracker.partitions == {"events": ["old", "at 20 bytes", "next"]}


def build_times(active_ms=None, idle_ms=None, source="events"):
    return {"source_times": {source: SourceTime(30.0, idle_ms or active_ms, active_ms is not None, active_ms)}}


def get_planned_time_ms(tracker, operator="count"):
    return tracker.watermarks.plan_epoch(lambda _: 100, 0.0)[operator].current.time_ms


def test_watermark_follows_the_slowest_active_partition_and_never_decreases():
    tracker = EpochTracker(GRAPH, CommittedJob(), 0.0)
    watermarks_ms = []
    for reports in [
        (build_times(50), build_times(20, idle_ms=90)),
        (build_times(10), {}),
        (build_times(60), {"discovered_partitions": {"events": ["new"]}}),
        (build_times(idle_ms=70), build_times(idle_ms=90)),
    ]:
        run_epoch(tracker, *reports)
        watermarks_ms.append(get_planned_time_ms(tracker))
    assert watermarks_ms == [20, 20, 20, 90]


@pytest.mark.parametrize(
    ("events_times", "expected_merged_ms"), [(build_times(20), 20), (build_times(idle_ms=20), 500)]
)
def test_operator_follows_only_its_own_active_sources(events_times, expected_merged_ms):
    tracker = EpochTracker(GRAPH, CommittedJob(), 0.0)
    run_epoch(tracker, events_times, build_times(500, source="lookup"))
    assert (get_planned_time_ms(tracker), get_planned_time_ms(tracker, "merged")) == (20, expected_merged_ms)


def test_watermark_of_a_skipped_checkpoint_is_logged_with_the_next():
    tracker = EpochTracker(GRAPH, CommittedJob(), 0.0)
    for watermark_ms in (10, 20, 20):
        skipped = run_epoch(tracker, build_times(watermark_ms), {})
        assert not skipped.has_changes()
        tracker.carry_over(skipped)
    draft = run_epoch(tracker, {"offsets": {"events": {0: 5}}}, {"offsets": {"events": {1: 7}}})
    cuts = [(cut.epoch, cut.watermarks["count"].time_ms, cut.offsets) for cut in draft.cuts]
    assert cuts == [(3, 20, {}), (4, 20, {"events": {0: 5, 1: 7}})]


def test_slow_upload_neither_holds_the_watermark_nor_commits_a_later_one():
    tracker = EpochTracker(GRAPH, CommittedJob(), 0.0)
    first, second = open_epoch(tracker), open_epoch(tracker)
    complete_epoch(tracker, second, build_times(70), {})
    assert get_planned_time_ms(tracker) == 70
    assert complete_epoch(tracker, first, build_times(30), {}).cuts[-1].watermarks["events"].time_ms == 30


@pytest.mark.parametrize(
    "committed", [CommittedJob(watermark_ms=40), CommittedJob(watermark_ms=5, watermarks={"events": Watermark(40)})]
)
def test_next_attempt_reaches_the_committed_watermark_without_input(committed):
    tracker = EpochTracker(GRAPH, committed, 0.0)
    run_epoch(tracker, build_times(Watermark().time_ms), {})
    assert get_planned_time_ms(tracker) == 40


def test_watermark_advances_although_every_epoch_discovers_a_partition():
    tracker, watermarks_ms = EpochTracker(GRAPH, CommittedJob(), 0.0), []
    for time_ms in (10, 20, 30):
        run_epoch(tracker, build_times(time_ms), {"discovered_partitions": {"events": [str(time_ms)]}})
        watermarks_ms.append(get_planned_time_ms(tracker))
    assert watermarks_ms == [Watermark().time_ms, 10, 20]


@pytest.mark.parametrize(
    ("source", "groups", "expected_names"),
    [
        ("lookup", [], {"lookup", "merged"}),
        ("events", ["events", "count"], {"events", "count"}),
        ("lookup", ["lookup", "count"], {"lookup", "count"}),
    ],
)
def test_only_operators_that_existed_get_the_watermark_of_format_version_1(source, groups, expected_names):
    committed = CommittedJob(watermark_ms=40, partitions={source: ["a"]}, state_bytes=dict.fromkeys(groups, 0))
    watermarks = run_epoch(EpochTracker(GRAPH, committed, 0.0), {}, {}).cuts[-1].watermarks
    assert {name for name, watermark in watermarks.items() if watermark.time_ms == 40} == expected_names
