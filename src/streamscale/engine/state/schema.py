"""Describes the state= type of a per-record operator, and finds the stored data that another type would drop.

A recursive class has the path of its outermost occurrence at every depth.
"""

from typing import Any, NamedTuple

import msgspec
from msgspec import inspect

from streamscale.engine.state.field_paths import DICTIONARY_POSITIONS, FieldPath
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import OperatorSpec

CLASS_TYPES = (inspect.StructType, inspect.DataclassType, inspect.TypedDictType, inspect.NamedTupleType)
_PLAIN_KINDS = {"any", "none", "bool", "int", "float", "str", "bytes", "list", "dict"}
# By the kind whose values it can read.
_COLLECTION_KINDS = {"dict": "MapState", "list": "ListState", "set": "ListState"}

# The indexes of the nodes of a union's members.
_Union = list[int]


class _Field(msgspec.Struct, array_like=True):
    name: str  # "" in a tuple
    type: _Union
    is_required: bool = True


class _Node(msgspec.Struct, omit_defaults=True):
    # "object" has fields by name and "array" by position. "list", "set" and "dict" have those of their elements.
    kind: str
    fields: list[_Field] = []
    tag: str = ""
    members: list[tuple[str, Any]] = []  # the name and value of each member of an "enum"
    needs_type: bool = False  # for a tuple of kind "list" and a bytearray of kind "bytes"


class _Schema(msgspec.Struct):
    root: _Union
    nodes: list[_Node]


class StateChange(NamedTuple):
    path: str  # of the field whose stored values would be dropped; "" for the operator's whole state
    description: str


def list_union_members(type_info: inspect.Type) -> list[inspect.Type]:
    if isinstance(type_info, inspect.Metadata):
        return list_union_members(type_info.type)
    if isinstance(type_info, inspect.UnionType):
        return [member for each in type_info.types for member in list_union_members(each)]
    return [type_info]


def is_positional(type_info: inspect.Type) -> bool:
    return isinstance(type_info, inspect.NamedTupleType) or getattr(type_info, "array_like", False)


def format_tag(member: inspect.Type) -> str:
    return f"{member.tag_field}={member.tag!r}" if isinstance(member, inspect.StructType) and member.tag_field else ""


def encode_schema(state_type: Any, is_collection: bool = False) -> str:
    """If is_collection, state_type is the dict or list type with the same elements."""
    nodes: list[_Node] = []
    indexes: dict[Any, int] = {}  # by class, which ends a recursion, or by encoded node

    def add_type(type_info: inspect.Type) -> _Union:
        return [add_member(member) for member in list_union_members(type_info)]

    def add_member(member: inspect.Type) -> int:
        if not isinstance(member, CLASS_TYPES):
            node = build_node(member)
            if (key := msgspec.json.encode(node)) not in indexes:
                indexes[key] = len(nodes)
                nodes.append(node)
            return indexes[key]
        if member.cls not in indexes:
            indexes[member.cls] = len(nodes)
            nodes.append(node := _Node("array" if is_positional(member) else "object"))
            node.fields = [_Field(field.encode_name, add_type(field.type), field.required) for field in member.fields]
            node.tag = format_tag(member)
        return indexes[member.cls]

    def build_node(member: inspect.Type) -> _Node:
        match member:
            case inspect.ListType() | inspect.VarTupleType():
                is_tuple = isinstance(member, inspect.VarTupleType)
                return _Node("list", [_Field("", add_type(member.item_type))], needs_type=is_tuple)
            case inspect.ByteArrayType():
                return _Node("bytes", needs_type=True)
            case inspect.SetType() | inspect.FrozenSetType():
                return _Node("set", [_Field("", add_type(member.item_type))])
            case inspect.DictType():
                return _Node("dict", [_Field("", add_type(each)) for each in (member.key_type, member.value_type)])
            case inspect.TupleType():
                return _Node("array", [_Field("", add_type(each)) for each in member.item_types])
            case inspect.EnumType():
                return _Node("enum", members=[(name, each.value) for name, each in member.cls.__members__.items()])
            case inspect.LiteralType():
                return _Node("enum", members=[(repr(value), value) for value in member.values])
            case inspect.CustomType() if member.cls is object:
                return _Node("any")
            case inspect.CustomType():
                if (name := member.cls.__name__) in _COLLECTION_KINDS.values():
                    raise TypeError(f"a {name} must be an operator's whole state, and not a part of another type")
                raise TypeError(f"{name} is not a dataclass, a Struct or a supported standard type")
        return _Node(type(member).__name__.removesuffix("Type").lower())

    try:
        root = add_type(inspect.type_info(state_type))
    except TypeError as error:
        raise InvalidInputError(f"state type {state_type!r} cannot be stored: {error}") from error
    if is_collection:
        nodes.append(_Node(_COLLECTION_KINDS[nodes[root[0]].kind], nodes[root[0]].fields))
        root = [len(nodes) - 1]
    # A key whose state is None has no stored value.
    return msgspec.json.encode(_Schema([index for index in root if nodes[index].kind != "none"], nodes)).decode()


def list_schema_kinds(schema: str) -> set[str]:
    """Return the kinds of the types at any depth of an encoded schema, such as "object" for a class."""
    return {node.kind for node in msgspec.json.decode(schema, type=_Schema).nodes}


def find_state_changes(before: OperatorSpec, after: OperatorSpec) -> list[StateChange]:
    """Return the changes by which after would drop, misread or fail to read state that before has stored."""
    descriptions: dict[FieldPath, str] = {}
    try:
        if before.state_signature != after.state_signature:
            raise _IncompatibleTypeError(f"it changed from {before.state_signature!r} to {after.state_signature!r}")
        if not (before.state_schema and after.state_schema) or before.state_schema == after.state_schema:
            return []
        old, new = (msgspec.json.decode(spec.state_schema, type=_Schema) for spec in (before, after))
        comparison = _Comparison(old.nodes, new.nodes, descriptions)
        comparison.compare_unions(old.root, new.root, FieldPath(before.name, before.name))
        return comparison.list_changes()
    except _IncompatibleTypeError as error:
        causes = ", and ".join([*descriptions.values(), str(error)])
        description = (
            f"the state of {before.kind} operator {before.name!r} cannot be read: {causes}. To start it empty, "
            f"rename the operator and pass --drop-state {before.name}"
        )
        return [StateChange("", description)]
    except (msgspec.DecodeError, IndexError) as error:
        raise InvalidInputError(f"state_schema of operator {after.name!r} is invalid: {error}") from error


class _IncompatibleTypeError(Exception):
    """The nearest enclosing field that has a default must be dropped."""


class _Comparison:
    def __init__(self, old_nodes: list[_Node], new_nodes: list[_Node], descriptions: dict[FieldPath, str]) -> None:
        """descriptions receives the path and the description of each field to drop."""
        self._descriptions = descriptions
        self._old_nodes = old_nodes
        self._new_nodes = new_nodes
        self._enclosing_paths: dict[tuple[int, int], FieldPath] = {}  # by (old index, new index), outermost first
        self._kept_paths: set[str] = set()  # the short paths of the fields that keep their values

    def list_changes(self) -> list[StateChange]:
        """Use a field's short path, unless that would also drop a field of another class."""
        changes = {}
        for path, description in self._descriptions.items():
            name = path.qualified if path.short in self._kept_paths else path.short
            changes[name] = StateChange(name, description.replace(f" {path}", f" {name}", 1))
        return list(changes.values())

    def compare_unions(self, old: _Union, new: _Union, path: FieldPath) -> None:
        for old_index in old:
            old_node = self._old_nodes[old_index]
            readers = [index for index in new if _can_read(old_node, self._new_nodes[index])]
            if not readers or (old_node.kind == "any" and len(readers) < len(new)):
                new_kinds = " | ".join(_describe_node(self._new_nodes[index]) for index in new)
                raise _IncompatibleTypeError(f"{path} changed from {_describe_node(old_node)} to {new_kinds}")
            for new_index in readers:
                if (old_index, new_index) not in self._enclosing_paths:
                    outer_paths = [each for (_, index), each in self._enclosing_paths.items() if index == new_index]
                    is_recursive = outer_paths and self._new_nodes[new_index].kind == "object"
                    node_path = outer_paths[0] if is_recursive else path.append_tag(old_node.tag)
                    self._enclosing_paths[old_index, new_index] = node_path
                    try:
                        self._compare_nodes(old_index, self._new_nodes[new_index], node_path)
                    finally:
                        del self._enclosing_paths[old_index, new_index]

    def _compare_nodes(self, old_index: int, new: _Node, path: FieldPath) -> None:
        old = self._old_nodes[old_index]
        if new.kind == "object":
            self._compare_objects(old, new, path)
        elif new.kind == "array":
            self._compare_arrays(old, new, path)
        elif new.kind == "any":
            self._require_plain_values(old, path)
        else:
            for position, new_field in enumerate(new.fields):
                old_type = [old_index] if old.kind == "any" else old.fields[position].type
                element_path = path.append_element(DICTIONARY_POSITIONS[position] if len(new.fields) == 2 else "")
                self.compare_unions(old_type, new_field.type, element_path)

    def _require_plain_values(self, old: _Node, path: FieldPath) -> None:
        """Other values are stored as plain ones, from which only their declared type rebuilds them."""
        is_literal = old.kind == "enum" and all(name == repr(value) for name, value in old.members)
        if old.needs_type or not (old.kind in _PLAIN_KINDS or is_literal):
            raise _IncompatibleTypeError(f"{path} must remain declared as {_describe_node(old)} to be read")
        for field in old.fields:
            for index in field.type:
                self._require_plain_values(self._old_nodes[index], path.append_element())

    def _compare_objects(self, old: _Node, new: _Node, path: FieldPath) -> None:
        added_fields = {field.name: field for field in new.fields}
        for old_field in old.fields:
            field_path = path.append_field(old_field.name)
            if (new_field := added_fields.pop(old_field.name, None)) is None:
                self._descriptions[field_path] = f"state field {field_path} was removed or renamed"
                continue
            try:
                self.compare_unions(old_field.type, new_field.type, field_path)
                self._kept_paths.add(field_path.short)
            except _IncompatibleTypeError as error:
                if new_field.is_required:
                    raise
                self._descriptions[field_path] = f"state field {error}"
        _require_defaults(list(added_fields.values()), path)

    def _compare_arrays(self, old: _Node, new: _Node, path: FieldPath) -> None:
        new_positions = {field.name: position for position, field in enumerate(new.fields) if field.name}
        for position, old_field in enumerate(old.fields):
            if position >= len(new.fields) or new_positions.get(old_field.name, position) != position:
                raise _IncompatibleTypeError(f"{path}.{old_field.name or position} was removed or has another position")
            if old_field.name and new.fields[position].name not in ("", old_field.name):
                raise _IncompatibleTypeError(f"{path}.{old_field.name} was replaced by {new.fields[position].name}")
            self.compare_unions(old_field.type, new.fields[position].type, path.append_element(position))
        _require_defaults(new.fields[len(old.fields) :], path)


def _require_defaults(added_fields: list[_Field], path: FieldPath) -> None:
    for field in added_fields:
        if field.is_required:
            raise _IncompatibleTypeError(f"{path} gained {field.name or 'an element'}, which has no default")


def _can_read(old: _Node, new: _Node) -> bool:
    """Return whether new can read the values of old, without regard to their fields."""
    if new.kind == "any":
        return True
    if old.kind == "any":
        # A value of another type then fails the job. These kinds would drop a part of it instead.
        return new.kind not in ("object", "array", "set")
    if old.kind == new.kind == "enum":
        values = dict(new.members)
        return all(values.get(name, value) == value and value in values.values() for name, value in old.members)
    if old.kind == "enum":
        return all(type(value).__name__ == new.kind for _, value in old.members)
    if new.kind == _COLLECTION_KINDS.get(old.kind):
        return True
    return (old.kind, old.tag) == (new.kind, new.tag) or (old.kind, new.kind) in (("int", "float"), ("set", "list"))


def _describe_node(node: _Node) -> str:
    names = [field.name for field in node.fields if field.name]
    members = [name if name == repr(value) else f"{name}={value!r}" for name, value in node.members]
    details = ", ".join(filter(None, [node.tag, *names, *members]))
    return f"{node.kind}({details})" if details else node.kind
