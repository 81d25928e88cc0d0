"""The Kafka example on a real cluster and a real broker, read by a read_committed consumer."""

import itertools
import json
import re
import threading
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

from tests.support.cluster import OutputReader, rescale_and_wait, run_command, start_cluster, submit_file
from tests.support.waiting import wait_until

JOB_FILE = Path(__file__).parents[2] / "examples" / "kafka_relay" / "job.py"
JOB_NAME = "kafka-relay"


@contextmanager
def produce_heartbeats(kafka, topic):
    """Yield the IDs that have been produced so far, by viewer."""
    producer, stop_event, ids = kafka.create_producer(), threading.Event(), defaultdict(list)

    def produce_until_stopped():
        for heartbeat_id in itertools.count():
            ids[viewer := f"viewer-{heartbeat_id % 61}"].append(heartbeat_id)
            producer.produce(topic, json.dumps({"id": heartbeat_id}), viewer)
            if heartbeat_id % 20 == 0 and stop_event.wait(0.02):
                return

    (thread := threading.Thread(target=produce_until_stopped)).start()
    try:
        yield ids
    finally:
        stop_event.set()
        thread.join()
    assert producer.flush(60) == 0


def submit_relay(client, kafka, input_topic, output_topic):
    parameters = {"servers": kafka.servers, "input": input_topic, "output": output_topic}
    submit_file(client, JOB_FILE, parameters, settings_patch={"paused": True}, rescale_mode="live")


def test_each_record_once_and_in_order_through_rescales_a_crash_and_a_resumed_node(kafka, tmp_path):
    input_topic, output_topic = kafka.create_topic(4), kafka.create_topic(3)

    def wait_for_output():
        record_count = sum(map(len, list(ids.values())))
        wait_until(lambda: len(kafka.read_messages(output_topic)) > record_count, interval_s=0.3)

    def find_agent():
        return cluster.get_agents()[next(node.node_id for node in client.list_nodes() if node.jobs)]

    with start_cluster(tmp_path, min_nodes=3) as cluster:
        client = cluster.create_client()
        with produce_heartbeats(kafka, input_topic) as ids:
            submit_relay(client, kafka, input_topic, output_topic)
            for parallelism in (3, 1, 2, 3):
                wait_for_output()
                rescale_and_wait(client, JOB_NAME, {"heartbeats": min(2, parallelism), "count": parallelism})
            (agent := find_agent()).pause()
            wait_for_output()
            agent.resume()
            wait_for_output()
            find_agent().kill()
            wait_for_output()
        record_count = sum(map(len, ids.values()))
        wait_until(lambda: len(kafka.read_messages(output_topic)) >= record_count, interval_s=0.3)
    records = defaultdict(list)
    for message in kafka.read_messages(output_topic):
        records[message.key().decode()].append(json.loads(message.value()))
    assert records == {
        viewer: [{"id": each, "count": count} for count, each in enumerate(ids[viewer], 1)] for viewer in ids
    }
    barriers = [each for each in kafka.read_messages(f"{output_topic}-streamscale-cursors") if each.value() is None]
    assert len({message.key() for message in barriers}) <= 5  # the job's highest subtask count


def test_missing_topic_and_oversized_record_stall_the_job_and_lose_nothing(kafka, tmp_path):
    def wait_for_stall(cause, min_freshness_s):
        def get_reason():
            status = client.get_job(JOB_NAME).status
            is_stale = (status.freshness_s or 0) >= min_freshness_s
            return status.state == "stalled" and cause in status.reason and is_stale and status.reason

        return wait_until(get_reason, description=cause, interval_s=0.2)

    input_topic = kafka.create_topic()
    kafka.produce_values(input_topic, [{"id": 0}, {"id": 1, "padding": "x" * 5000}, {"id": 2}], key="viewer")
    with start_cluster(tmp_path) as cluster:
        client = cluster.create_client()
        submit_relay(client, kafka, input_topic, "created-later")
        wait_for_stall("cannot write to Kafka topic 'created-later': UNKNOWN_TOPIC", min_freshness_s=6)
        kafka.create_topic(name="created-later", config={"max.message.bytes": "2000"})
        reason = wait_for_stall("max.message.bytes of Kafka topic 'created-later' is 2000", min_freshness_s=0)
        arguments = re.search("`streamscale (.*?)`", reason)[1].split()
        run_command(*arguments, "--directory", cluster.directory.root, check=True)
        wait_until(lambda: len(kafka.read_records("created-later")) >= 2)  # They can be in different checkpoints.
        assert kafka.read_records("created-later") == [{"id": 0, "count": 1}, {"id": 2, "count": 3}]
        (letter,) = wait_until(OutputReader(client, JOB_NAME, "dead-letters").read_records)
        assert letter["record"]["id"] == 1
