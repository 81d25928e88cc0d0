"""The sources and sinks that job files import. A connector imports its optional library when it is constructed."""

from streamscale.engine.connectors.file_sinks import JsonLinesSink, ParquetSink
from streamscale.engine.connectors.json_lines import JsonLinesSource
from streamscale.engine.connectors.kafka import KafkaSource
from streamscale.engine.connectors.postgres import PostgresSink

__all__ = ["JsonLinesSink", "JsonLinesSource", "KafkaSource", "ParquetSink", "PostgresSink"]
