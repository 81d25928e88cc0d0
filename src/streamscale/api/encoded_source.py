"""An optional capability of a source: the engine decodes its records just before their first function runs."""

from abc import abstractmethod
from collections.abc import Sequence
from typing import Any

from streamscale.api.connectors import DeadLetter, OffsetRange, Source, SourceBatch


class EncodedSource(Source):
    @abstractmethod
    def can_defer_decoding(self) -> bool:
        """Return whether the engine may call read_encoded instead of read."""

    @abstractmethod
    def read_encoded(self, ranges: Sequence[OffsetRange]) -> SourceBatch:
        """Like read, with the same keys and times, but each record is an element for decode_records."""

    @abstractmethod
    def decode_records(
        self, contents: list[bytes], field_names: frozenset[str] | None
    ) -> tuple[list[Any], list[DeadLetter]]:
        """Return the valid records, and a dead letter for each other one, whose offset is its index in contents.

        Unless field_names is None, a record may lack all other fields. The records consist of JSON's types, and nothing
        else refers to their dictionaries and lists.
        """
