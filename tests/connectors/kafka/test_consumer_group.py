"""What brokers and their monitors see of a job: its client ID, a copy of its offsets, and few metadata requests."""

from unittest import mock

import pytest
from confluent_kafka import ConsumerGroupTopicPartitions

from streamscale.api.context import get_context
from streamscale.autoscaler.settings import JobSettings
from streamscale.connectors import KafkaSource
from streamscale.connectors.kafka import monitor, offset_mirror
from streamscale.errors import InvalidInputError
from tests.support.cluster import rescale_and_wait, start_cluster, submit_file, wait_for_state
from tests.support.kafka.cluster import TIMEOUT_S
from tests.support.kafka.topics import Topic, read_indexes
from tests.support.waiting import wait_until


@pytest.fixture
def topic(kafka, monkeypatch):
    topic = Topic(kafka, 2)
    monkeypatch.setattr(get_context(), "job_name", topic.name)
    monkeypatch.setattr(offset_mirror, "MIRROR_INTERVAL_S", 0.05)
    return topic


def read_group_offsets(kafka, group):
    (request,) = kafka.admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group)]).values()
    return {each.partition: each.offset for each in request.result(TIMEOUT_S).topic_partitions}


def wait_for_group_offsets(job, kafka, group, expected_offsets):
    wait_until(lambda: job.run_epoch() == [] and read_group_offsets(kafka, group) == expected_offsets, TIMEOUT_S)


def commit_epoch(job, epoch):
    for reader in job.readers:
        reader.apply_commit(epoch)


def test_group_has_only_committed_offsets_through_a_rescale_and_a_restart(kafka, topic):
    group, job = f"streamscale-{topic.name}", topic.start_job(worker_count=2)
    topic.append_indexes(range(3))
    read_indexes(job, 3)
    first_epoch = job.epoch
    topic.append_indexes(range(4), partition=1)
    read_indexes(job, 4)
    commit_epoch(job, first_epoch)
    wait_for_group_offsets(job, kafka, group, {0: 3, 1: 0})
    job.rescale()
    job.run_epoch()
    commit_epoch(job, job.epoch)
    wait_for_group_offsets(job, kafka, group, {0: 3, 1: 4})
    topic.append_indexes(range(2))
    read_indexes(job, 2)
    job.restart()
    wait_for_group_offsets(job, kafka, group, {0: 5, 1: 4})


def test_bounded_source_writes_its_last_offsets_at_once(kafka, topic, monkeypatch):
    monkeypatch.setattr(offset_mirror, "MIRROR_INTERVAL_S", 3600)
    topic.append_indexes(range(50))
    job = topic.start_job(end="latest", consumer_group=f"{topic.name}-lag")
    while sum(job.offsets.values()) < 50:
        job.run_epoch(record_limit=10)
        commit_epoch(job, job.epoch)
    wait_until(lambda: read_group_offsets(kafka, f"{topic.name}-lag") == {0: 50, 1: 0}, TIMEOUT_S)


def test_group_can_be_turned_off():
    assert not KafkaSource("server", "events", consumer_group="").follows_commits
    with pytest.raises(InvalidInputError, match="consumer_group is False"):
        KafkaSource("server", "events", consumer_group=False)


@pytest.mark.parametrize("config", [{}, {"client.id": "billing"}])
def test_clients_are_named_after_the_job(kafka, topic, config):
    source = KafkaSource(kafka.servers, topic.name, config=config)
    configs = (source._monitor._errors.config, source._fetcher._config)
    assert {each["client.id"] for each in configs} == {config.get("client.id", f"streamscale-{topic.name}")}


def test_only_polls_that_find_input_describe_the_topic(topic, monkeypatch):
    monkeypatch.setattr(monitor, "REFRESH_INTERVAL_S", 3600)
    monkeypatch.setattr(monitor, "_DESCRIPTION_INTERVAL_PER_PARTITION_S", 0)
    monkeypatch.setattr(monitor, "_MAX_TOPIC_ID_WAIT_FRACTION", 1e9)
    topic.append_indexes(range(3))
    read_indexes(job := topic.start_job(), 3)
    job.run_epoch()
    topic_monitor = job.readers[0]._source._monitor
    with mock.patch.object(topic_monitor, "_request_description", wraps=topic_monitor._request_description) as describe:
        for _ in range(5):
            job.run_epoch()
        assert not describe.called
        topic.append_indexes([3])
        read_indexes(job, 1)
        assert describe.called


def test_epoch_reuses_only_a_poll_that_followed_its_command(topic, monkeypatch):
    monkeypatch.setattr("streamscale.engine.sources.operator._MAX_EARLY_POLL_AGE_S", 3600)
    topic.append_indexes([0])
    read_indexes(job := topic.start_job(), 1)
    (reader,) = job.readers
    with mock.patch.object(reader._source, "get_end_offsets", wraps=reader._source.get_end_offsets) as poll:
        for steps, expected_count in [
            ((reader.expect_epoch, reader.poll_end_offsets), 1),
            ((reader.expect_epoch, reader.poll_end_offsets, reader.poll_end_offsets), 1),
            ((reader.poll_end_offsets, reader.expect_epoch), 2),
            ((reader.poll_end_offsets,), 2),
        ]:
            poll.reset_mock()
            for step in (*steps, job.run_epoch):
                step()
            assert poll.call_count == expected_count


def test_group_follows_a_running_job_through_a_rescale_and_a_lost_node(kafka, topic, tmp_path):
    (tmp_path / "job.py").write_text(
        "from streamscale import Job\nfrom streamscale.connectors import KafkaSource\n"
        f"job = Job('orders')\njob.source('events', KafkaSource({kafka.servers!r}, {topic.name!r})).sink('copies')\n"
    )
    with start_cluster(tmp_path, max_nodes=2) as cluster:
        client = cluster.create_client(timeout_s=60)
        wait_for_state(client, name := submit_file(client, tmp_path / "job.py", settings=JobSettings(paused=True)))
        steps = [
            lambda: None,
            lambda: rescale_and_wait(client, name, {"events": 2}),
            lambda: cluster.get_agents()[next(node.node_id for node in client.list_nodes() if node.jobs)].kill(),
        ]
        for count, step in enumerate(steps, 1):
            step()
            for partition in range(2):
                topic.append_indexes([count], partition=partition)
            expected_offsets = {0: count, 1: count}
            wait_until(lambda: read_group_offsets(kafka, "streamscale-orders") == expected_offsets, TIMEOUT_S)  # noqa: B023
