"""The sources and sinks that job files import. A connector imports its optional library when it is constructed."""

from streamscale.connectors.files.file_sinks import JsonLinesSink, ParquetSink
from streamscale.connectors.files.json_lines import JsonLinesSource
from streamscale.connectors.formats.avro import Avro
from streamscale.connectors.formats.protobuf import Protobuf
from streamscale.connectors.jobs.source import JobSource
from streamscale.connectors.kafka.sink import KafkaSink
from streamscale.connectors.kafka.source import KafkaSource
from streamscale.connectors.postgres.sink import PostgresSink

__all__ = [
    "Avro",
    "JobSource",
    "JsonLinesSink",
    "JsonLinesSource",
    "KafkaSink",
    "KafkaSource",
    "ParquetSink",
    "PostgresSink",
    "Protobuf",
]
