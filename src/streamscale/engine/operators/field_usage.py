"""Proves from a function's bytecode which fields of its record it reads, and whether it does nothing else."""

import dis
import re
from collections.abc import Callable
from types import FunctionType
from typing import Any

# With these, a function can reach its parameter without an instruction that names it.
_REFLECTION_NAMES = frozenset({"locals", "vars", "eval", "exec", "breakpoint", "_getframe", "currentframe", "stack"})
_PREFIX_OPERATIONS = ("EXTENDED_ARG", "PRECALL")
# No instruction of these stores a value, loops, or reaches an object other than a constant or a part of the record.
_EXPRESSION_OPERATION = re.compile(
    r"RESUME|NOP|NOT_TAKEN|EXTENDED_ARG|COPY|SWAP|POP_TOP|LOAD_(CONST|SMALL_INT|FAST|FAST_BORROW)|RETURN_(VALUE|CONST)"
    r"|BINARY_SUBSCR|(COMPARE|CONTAINS|IS)_OP|UNARY_(NOT|NEGATIVE)|TO_BOOL|BUILD_(MAP|CONST_KEY_MAP|LIST|TUPLE)"
    r"|POP_JUMP_(FORWARD_)?IF_\w+|JUMP_(FORWARD|IF_\w+)|PRECALL|CALL"
)
# On JSON values these change nothing, and their results are about as large as their operands. `*` would repeat a list.
_EXPRESSION_OPERATORS = frozenset({"[]", "+", "-", "/", "//"})
_EXPRESSION_METHODS = frozenset({"get", "lower", "upper", "strip", "split", "startswith", "endswith"})


def find_read_fields(function: Callable[..., Any]) -> frozenset[str] | None:
    """Return the fields, if each use of the first parameter is record["name"], record.get("name") or "name" in record.

    Return None for any other function, including one with bytecode that this module does not know.
    """
    if type(function) is not FunctionType or not (code := function.__code__).co_argcount:
        return None
    parameter = code.co_varnames[0]
    if parameter in code.co_cellvars or not _REFLECTION_NAMES.isdisjoint(code.co_names):
        return None
    instructions, names = list(dis.get_instructions(code)), set()
    for index, instruction in enumerate(instructions):
        # Since Python 3.13, one instruction can access two variables.
        variables = instruction.argval if type(instruction.argval) is tuple else (instruction.argval,)
        if "FAST" not in instruction.opname or parameter not in variables:
            continue
        if parameter in variables[:-1] or "LOAD_FAST" not in instruction.opname or "CLEAR" in instruction.opname:
            return None
        if (name := _match_access(instructions, index)) is None:
            return None
        names.add(name)
    return frozenset(names)


def is_field_expression(function: Callable[..., Any], may_repeat_fields: bool) -> bool:
    """Return whether function only combines its record's fields and constants.

    On decoded JSON it then ends quickly and has no side effect. Unless it may_repeat_fields, its result has each
    mutable object at most once, and shares none with anything but the record.
    """
    if (names := find_read_fields(function)) is None or function.__code__.co_nlocals > 1:
        return False
    instructions = list(dis.get_instructions(function))
    read_count = sum("FAST" in each.opname for each in instructions)
    return (may_repeat_fields or read_count == len(names)) and all(map(_is_expression_part, instructions))


def _is_expression_part(instruction: dis.Instruction) -> bool:
    if instruction.opname == "BINARY_OP":
        return instruction.argrepr in _EXPRESSION_OPERATORS
    if _loads_method(instruction):
        return instruction.argval in _EXPRESSION_METHODS
    return bool(_EXPRESSION_OPERATION.fullmatch(instruction.opname))


def _loads_method(instruction: dis.Instruction) -> bool:
    """Return whether it loads an attribute only to call it."""
    return instruction.opname == "LOAD_METHOD" or (instruction.opname == "LOAD_ATTR" and "|self" in instruction.argrepr)


def _match_access(instructions: list[dis.Instruction], index: int) -> str | None:
    """Return the field that is read from the record which instructions[index] loads."""
    load, previous = instructions[index], instructions[index - 1]
    following = [each for each in instructions[index + 1 : index + 10] if each.opname not in _PREFIX_OPERATIONS]
    match [(each.opname, each.argval) for each in following]:
        case [("LOAD_CONST", str(name)), (operation, _), *_] if operation == "BINARY_SUBSCR" or (
            operation,
            following[1].argrepr,
        ) == ("BINARY_OP", "[]"):
            return name
        case [("LOAD_METHOD" | "LOAD_ATTR", "get"), ("LOAD_CONST", str(name)), *rest]:
            match rest:
                case [("CALL", 1), *_] | [("LOAD_CONST" | "LOAD_SMALL_INT", _), ("CALL", 2), *_]:
                    # Otherwise the bound method is an argument of another call.
                    return name if _loads_method(following[0]) else None
        case [("CONTAINS_OP", _), *_] if previous.opname == "LOAD_CONST" and type(previous.argval) is str:
            return None if load.is_jump_target or type(load.argval) is tuple else previous.argval
    return None
