"""Tracks, across code versions, the defaults on which stored values depend.

Before release 0.5, a value of a Struct with omit_defaults lacked each field that had its default.
"""

import dataclasses
import shlex
from collections.abc import Collection
from contextlib import suppress
from functools import reduce
from itertools import product
from typing import Any

import msgspec
from msgspec import inspect
from msgspec.structs import astuple, replace

from streamscale.engine.state.field_paths import DICTIONARY_POSITIONS, FieldPath
from streamscale.engine.state.schema import CLASS_TYPES, format_tag, list_union_members
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import JobGraph
from streamscale.submission.value_digests import compute_digest


class _ClassReference(msgspec.Struct, array_like=True):
    positions: list[str]  # in each container between the field and the class; see FieldPath.append_element
    tag: str
    class_index: int


class _Field(msgspec.Struct, array_like=True):
    default_digest: str  # empty without a constant default
    is_omitted: bool  # whether stored values can lack the field
    references: list[_ClassReference]
    expanded_digest: str = ""  # of the default with the fields that its own omit_defaults hides from default_digest

    def has_same_default(self, other: "_Field") -> bool:
        return self.default_digest == other.default_digest or "" != self.expanded_digest == other.expanded_digest


# The fields of each class by name. The first element has one field, "", for the whole value.
_Classes = list[dict[str, _Field]]


def encode_defaults(state_type: Any) -> str:
    """Return OperatorSpec.state_defaults as if an earlier release had written the state."""
    classes: _Classes = [{}]
    indexes: dict[Any, int] = {}

    def add_type(type_info: inspect.Type, positions: list[str]) -> list[_ClassReference]:
        references = []
        for member in list_union_members(type_info):
            for position, element in _list_elements(member):
                references += add_type(element, [*positions, position])
            if isinstance(member, CLASS_TYPES):
                if member.cls not in indexes:
                    indexes[member.cls] = len(classes)
                    classes.append(fields := {})
                    # An earlier version of any Struct may have had omit_defaults.
                    is_struct = isinstance(member, inspect.StructType)
                    for field in member.fields:
                        digest, expanded_digest = _describe_default(field)
                        is_omitted = bool(digest) and is_struct
                        fields[field.encode_name] = _Field(
                            digest, is_omitted, add_type(field.type, []), expanded_digest
                        )
                references.append(_ClassReference(positions, format_tag(member), indexes[member.cls]))
        return references

    classes[0][""] = _Field("", False, add_type(inspect.type_info(state_type), []))
    return msgspec.json.encode(classes).decode() if indexes else ""


def inherit_omitted_defaults(
    old: JobGraph | None, new: JobGraph, dropped_paths: Collection[str], kept_paths: Collection[str]
) -> JobGraph:
    """Return new with the omitted fields of old. Raise InvalidInputError for a new default outside kept_paths."""
    operators, changed_paths = [], set[str]()
    for spec in new.operators:
        before = old.operators_by_name.get(spec.name) if old and spec.name not in dropped_paths else None
        # Without a description of the previous code, its omitted fields are assumed to be those of the new code.
        if spec.state_defaults and (before is None or before.state_defaults or before.keys or not before.is_stateful):
            try:
                text, paths = _inherit_fields(
                    (before and before.state_defaults) or "[{}]", spec.state_defaults, spec.name, dropped_paths
                )
            except (msgspec.DecodeError, IndexError) as error:
                raise InvalidInputError(f"state_defaults of operator {spec.name!r} is invalid: {error}") from error
            operators.append(replace(spec, state_defaults=text))
            changed_paths |= paths
        else:
            operators.append(spec)
            if spec.state_defaults and spec.name not in kept_paths and _has_omitted_fields(spec.state_defaults):
                raise InvalidInputError(
                    f"the previous code does not load, so the defaults of the state of {spec.name} cannot be compared, "
                    "and state that a release before 0.5 wrote with omit_defaults lacks them. If no default of a "
                    f"Struct has changed, pass --keep-state {shlex.quote(spec.name)}"
                )
    if refused := sorted(changed_paths.difference(kept_paths)):
        raise InvalidInputError(
            f"the default of {', '.join(refused)} changed, but state that a release before 0.5 wrote with "
            "omit_defaults lacks the previous one. Keep that default, or to give those values the new one, pass "
            + " ".join(f"--keep-state {shlex.quote(path)}" for path in refused)
        )
    return JobGraph(tuple(operators), new.key_group_count)


def _has_omitted_fields(text: str) -> bool:
    with suppress(msgspec.DecodeError):
        return any(each.is_omitted for fields in msgspec.json.decode(text, type=_Classes) for each in fields.values())
    return False


def _inherit_fields(
    old_text: str, new_text: str, operator: str, dropped_paths: Collection[str]
) -> tuple[str, set[str]]:
    """Return new_text with the omitted fields of old_text, and the paths of those whose default differs."""
    old, new = (msgspec.json.decode(text, type=_Classes) for text in (old_text, new_text))
    for field in (field for fields in new for field in fields.values()):
        field.is_omitted = False
    pending, visited, changed_paths = [(0, 0, FieldPath(operator, operator))], {(0, 0)}, set()
    for old_index, new_index, class_path in pending:  # It grows during the loop.
        for name in sorted(old[old_index].keys() & new[new_index].keys()):
            before, after = old[old_index][name], new[new_index][name]
            path = class_path.append_field(name) if name else class_path
            if path.short in dropped_paths or path.qualified in dropped_paths:
                continue
            after.is_omitted |= before.is_omitted
            if before.is_omitted and not before.has_same_default(after):
                changed_paths.add(path.short)
            for first, second in product(before.references, after.references):
                pair = first.class_index, second.class_index
                if (first.positions, first.tag) == (second.positions, second.tag) and pair not in visited:
                    visited.add(pair)
                    pending.append(
                        (*pair, reduce(FieldPath.append_element, first.positions, path).append_tag(first.tag))
                    )
    return msgspec.json.encode(new).decode(), changed_paths


def _list_elements(member: inspect.Type) -> list[tuple[str, inspect.Type]]:
    match member:
        case inspect.CollectionType():
            return [("", member.item_type)]
        case inspect.DictType():
            return list(zip(DICTIONARY_POSITIONS, (member.key_type, member.value_type), strict=True))
        case inspect.TupleType():
            return [(str(index), each) for index, each in enumerate(member.item_types)]
    return []


def _describe_default(field: inspect.Field) -> tuple[str, str]:
    """msgspec omits a constant default, and the empty result of three factories."""
    value = field.default_factory() if field.default_factory in (list, set, dict) else field.default
    if value is msgspec.NODEFAULT or value is msgspec.UNSET:
        return "", ""
    return _compute_encoded_digest(value), _compute_expanded_digest(value)


def _compute_expanded_digest(value: Any) -> str:
    if isinstance(value, msgspec.Struct):
        fields = zip(value.__struct_encode_fields__, map(_compute_expanded_digest, astuple(value)), strict=True)
        return compute_digest(value.__struct_config__.tag, sorted(fields))
    if dataclasses.is_dataclass(type(value)):
        members = sorted((each.name, getattr(value, each.name, None)) for each in dataclasses.fields(value))
        return _compute_expanded_digest(tuple(members))
    if isinstance(value, tuple | frozenset):
        digests = list(map(_compute_expanded_digest, value))
        return compute_digest(digests if isinstance(value, tuple) else sorted(digests))
    return _compute_encoded_digest(value)


def _compute_encoded_digest(value: Any) -> str:
    with suppress(TypeError, ValueError):
        value = msgspec.to_builtins(value, order="sorted")
        return compute_digest(int(value) if isinstance(value, float) and value.is_integer() else value)
    return compute_digest(type(value).__name__)
