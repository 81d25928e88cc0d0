"""The interface of a message format, and the errors by which decoders report a malformed value."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any

# By module and name, since the libraries are optional. None of them is a ValueError.
_DECODE_ERROR_NAMES = {
    "_pickle.UnpicklingError",
    "confluent_kafka.serialization.SerializationError",
    "fastavro._read_common.SchemaResolutionError",
    "google.protobuf.message.DecodeError",
    "struct.error",
    "zlib.error",
}


class MessageFormat(ABC):
    """Its functions raise ValueError or TypeError for a bad value, and ConnectionError for a failure of a service."""

    @abstractmethod
    def decode_value(self, content: bytes) -> Any: ...

    @abstractmethod
    def create_encoder(self, topic: str) -> Callable[[Any], bytes]:
        """It must not connect to anything before its result is called."""


def is_decode_error(error: BaseException) -> bool:
    return any(f"{each.__module__}.{each.__name__}" in _DECODE_ERROR_NAMES for each in type(error).__mro__)
