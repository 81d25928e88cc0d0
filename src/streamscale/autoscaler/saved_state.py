"""The stored form of what a job's autoscaler has learned."""

import msgspec

from streamscale.autoscaler.damping import Damping
from streamscale.autoscaler.drain import DrainPlan
from streamscale.autoscaler.job_model import LearnedModels
from streamscale.errors import InvalidInputError

FORMAT_VERSION = 1


class _Header(msgspec.Struct):
    version: int = FORMAT_VERSION


class SavedState(_Header):
    models: LearnedModels = msgspec.field(default_factory=LearnedModels)
    damping: Damping = msgspec.field(default_factory=Damping)
    drain: DrainPlan = msgspec.field(default_factory=DrainPlan)


def decode_state(data: bytes) -> SavedState:
    try:
        version = msgspec.json.decode(data, type=_Header).version
        if version != FORMAT_VERSION:
            raise InvalidInputError(f"the saved autoscaler state has version {version}; expected {FORMAT_VERSION}")
        # An infinite lag_s was stored as null.
        return msgspec.json.decode(data.replace(b'"lag_s":null', b'"lag_s":0'), type=SavedState)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"the saved autoscaler state is invalid: {error}") from error
