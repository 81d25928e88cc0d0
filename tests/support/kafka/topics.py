"""A topic of numbered records on a real broker, and jobs that read it."""

from functools import cached_property

from streamscale.connectors import KafkaSource
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until


class Topic:
    def __init__(self, kafka, partition_count=1, **options):
        """options are those of KafkaCluster.create_topic."""
        self.kafka = kafka
        self.name = kafka.create_topic(partition_count, **options)

    @cached_property
    def producer(self):
        return self.kafka.create_producer()

    def append_indexes(self, indexes, producer=None, **options):
        records = [{"index": index} for index in indexes]
        self.kafka.produce_values(self.name, records, self.producer if producer is None else producer, **options)

    def recreate(self):
        self.kafka.delete_topic(self.name)
        self.kafka.create_topic(name=self.name)
        vars(self).pop("producer", None)

    def create_source(self, **options):
        return KafkaSource(self.kafka.servers, self.name, config={"log_level": 0}, **options)

    def start_job(self, worker_count=1, **options):
        return SourceJob(lambda: self.create_source(**options), worker_count=worker_count)


def read_indexes(job, record_count):
    """Run epochs until job has read at least record_count further records, and everything that is readable."""
    records = []
    wait_until(lambda: records.extend(job.read_records()) or len(records) >= record_count, 90)
    return [record["index"] for record in records]
