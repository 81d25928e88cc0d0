"""Proves from a function's bytecode which fields of its record it reads, so that a source can skip the others."""

import dis
from collections.abc import Callable
from types import FunctionType
from typing import Any

# With these, a function can reach its parameter without an instruction that names it.
_REFLECTION_NAMES = frozenset({"locals", "vars", "eval", "exec", "breakpoint", "_getframe", "currentframe", "stack"})
_PREFIX_OPERATIONS = ("EXTENDED_ARG", "PRECALL")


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
                    is_method_call = following[0].opname == "LOAD_METHOD" or "self" in following[0].argrepr
                    return name if is_method_call else None
        case [("CONTAINS_OP", _), *_] if previous.opname == "LOAD_CONST" and type(previous.argval) is str:
            return None if load.is_jump_target or type(load.argval) is tuple else previous.argval
    return None
