"""The source and the sink on three real brokers that are killed and paused."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from streamscale.api.connectors import InputDeletedError
from streamscale.connectors import KafkaSink
from tests.support.kafka.cluster import TIMEOUT_S, KafkaCluster
from tests.support.kafka.topics import Topic, read_indexes
from tests.support.output_parts import build_part
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def brokers(tmp_path_factory):
    with KafkaCluster(tmp_path_factory.mktemp("kafka"), broker_count=3) as cluster:
        yield cluster


@pytest.fixture
def cluster(brokers):
    brokers.start_brokers()
    return brokers


def wait_for_leader(cluster, topic, node_id):
    cluster.wait_for_metadata(lambda metadata: metadata.topics[topic].partitions[0].leader == node_id)


def test_source_follows_a_new_leader_and_waits_for_a_partition_without_one(cluster):
    replicated, single = Topic(cluster, replicas=[[1, 2, 3]]), Topic(cluster, 2, replicas=[[2], [1]])
    replicated.append_indexes(range(100))
    source = single.create_source()
    replicated_job, single_job = replicated.start_job(), SourceJob(lambda: source)
    assert (read_indexes(replicated_job, 100), single_job.read_records()) == ([*range(100)], [])
    single.append_indexes([0], partition=1)
    cluster.stop_broker(1)
    replicated.append_indexes(range(100, 200))
    single.append_indexes([1])
    assert read_indexes(replicated_job, 100) == [*range(100, 200)]
    assert read_indexes(single_job, 1) == [1]
    assert [name.partition("@")[0] for name in source.get_unavailable_partitions()] == [f"{single.name}-1"]
    replicated_job.restart()
    assert replicated_job.read_records() == []
    cluster.start_brokers()
    assert read_indexes(single_job, 1) == [0]


def test_unclean_election_is_an_error_or_continues_where_the_log_diverged(cluster):
    config = {"unclean.leader.election.enable": "true", "min.insync.replicas": "1"}
    topic = Topic(cluster, replicas=[[1, 2]], config=config)
    topic.append_indexes(range(4))
    cluster.stop_broker(2)
    topic.append_indexes(range(4, 10))
    jobs = {skips: [topic.start_job(skip_deleted=skips) for _ in range(2)] for skips in (False, True)}
    for job in itertools.chain(*jobs.values()):
        assert read_indexes(job, 10) == [*range(10)]
    cluster.brokers[1].kill()
    cluster.brokers[2].start()
    wait_for_leader(cluster, topic.name, 2)
    topic.append_indexes(range(104, 120), cluster.create_producer())
    for _, restarted_job in jobs.values():
        restarted_job.restart()
    for job in jobs[True]:
        assert read_indexes(job, 16) == [*range(104, 120)]
    for job in jobs[False]:
        with pytest.raises(InputDeletedError, match=f"{topic.name}-0 was truncated"):
            read_indexes(job, 1)


def test_sink_writes_each_record_once_while_each_broker_fails(cluster):
    """The failures thus include the leaders of the topic and of the cursors, and the transaction coordinators."""
    topic, keys, stop_event = cluster.create_topic(partition_count=3), [*range(30)], threading.Event()
    sinks, epochs = [KafkaSink(cluster.servers, topic, config={"log_level": 0}) for _ in range(2)], []

    def try_publication(index):
        own_keys = keys[(index + len(epochs)) % 2 :: 2]
        with suppress(ConnectionError, TimeoutError):
            return sinks[index].publish(build_part(len(epochs) + 1, [len(epochs)] * 15, index, own_keys)) is None

    def publish_epochs():
        while not stop_event.is_set():
            list(executor.map(lambda index: wait_until(lambda: try_publication(index), TIMEOUT_S), range(2)))
            epochs.append(len(epochs))

    def wait_for_epochs():
        epoch_count = len(epochs) + 3
        wait_until(lambda: len(epochs) >= epoch_count or publication.done(), 2 * TIMEOUT_S)

    with ThreadPoolExecutor(3) as executor:
        publication = executor.submit(publish_epochs)
        try:
            for node_id in (1, 2):
                wait_for_epochs()
                cluster.stop_broker(node_id)
                wait_for_epochs()
                cluster.start_brokers()
            cluster.brokers[3].process.pause()
            wait_for_epochs()
            cluster.brokers[3].process.resume()
            cluster.start_brokers()
            wait_for_epochs()
        finally:
            stop_event.set()
        publication.result()
    messages = cluster.read_messages(topic)
    for key in keys:
        assert [int(message.value()) for message in messages if message.key() == str(key).encode()] == epochs
