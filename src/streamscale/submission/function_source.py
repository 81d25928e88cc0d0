"""Finds the syntax tree of a job's function, and the values of the names that it uses."""

import ast
import builtins
import inspect
import linecache
import site
import sys
from collections.abc import Mapping
from contextlib import suppress
from functools import lru_cache
from importlib.machinery import PathFinder
from pathlib import Path
from types import CellType, CodeType, FunctionType, MemberDescriptorType, MethodType, ModuleType

FunctionNode = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda
UNKNOWN = object()  # a value that is known only when the code runs


def find_function_node(code: CodeType) -> FunctionNode | None:
    """Return None if the source is not available, as for a generated function."""
    nodes = _index_functions("".join(linecache.getlines(code.co_filename))).get(code.co_firstlineno, [])
    nodes = [node for node in nodes if getattr(node, "name", "<lambda>") == code.co_name]
    if len(nodes) > 1:
        nodes = [node for node in nodes if isinstance(node, ast.Lambda) and _contains_code(node.body, code)]
    return nodes[-1] if nodes else None


def get_namespace(function: FunctionType) -> dict[str, object]:
    cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
    closure = {name: cell.cell_contents for name, cell in cells if cell != CellType()}
    if "__class__" in closure:  # super() can call any method of the class's bases.
        closure["super"] = closure["__class__"].__mro__
    return vars(builtins) | function.__globals__ | closure


def import_names(node: ast.Import | ast.ImportFrom, namespace: Mapping[str, object]) -> dict[str, object]:
    """Return what an import statement within a function binds, if it names a shipped module that loads here."""
    names: dict[str, object] = {}
    modules = [node.module or ""] if isinstance(node, ast.ImportFrom) else [alias.name for alias in node.names]
    with suppress(Exception):
        # load_job puts the directory of the shipped files first.
        if getattr(node, "level", 0) or any(
            PathFinder.find_spec(each.partition(".")[0], sys.path[:1]) for each in modules
        ):
            exec(compile(ast.Module([node], []), "<import>", "exec"), dict(namespace), names)
    return names


def get_member(value: object, name: object) -> object:
    """Return an item or an attribute of value, or UNKNOWN. No property runs."""
    if isinstance(value, Mapping):
        with suppress(Exception):  # Some mappings, such as os.environ, raise for a name of another type.
            return value[name] if name in value else UNKNOWN
        return UNKNOWN
    if value is UNKNOWN or not isinstance(name, str):
        return UNKNOWN
    if isinstance(value, ModuleType):
        return getattr(value, name, UNKNOWN)
    member = inspect.getattr_static(value, name, UNKNOWN)
    is_field = isinstance(member, MemberDescriptorType) or name in getattr(type(value), "__match_args__", ())
    if is_field or isinstance(member, FunctionType | staticmethod | classmethod):
        return getattr(value, name, UNKNOWN)
    return UNKNOWN if hasattr(type(member), "__get__") and not isinstance(member, MethodType) else member


def is_job_code(value: object) -> bool:
    """Return whether value, or its class, is defined outside the standard library and installed packages."""
    name = getattr(value, "__name__" if isinstance(value, ModuleType) else "__module__", None)
    package = name.partition(".")[0] if isinstance(name, str) and name else "builtins"
    if package in ("streamscale", *sys.stdlib_module_names):
        return False
    # Compiled code can name a module that is not in sys.modules.
    module = sys.modules.get(str(name)) or sys.modules.get(package)
    path = getattr(module, "__file__", None) if module else getattr(PathFinder.find_spec(package), "origin", None)
    return not (path or "").startswith(_list_installation_directories(tuple(sys.path)))


def list_record_methods(namespace: Mapping[str, object]) -> set[str]:
    """Return the methods that the job defines for the record classes in namespace, or in its modules there."""
    modules = [vars(each) for each in namespace.values() if isinstance(each, ModuleType) and is_job_code(each)]
    values = (value for names in (namespace, *modules) for value in names.values())
    classes = (each for each in values if isinstance(each, type) and hasattr(each, "__match_args__"))
    bases = {base for each in classes for base in each.__mro__ if is_job_code(base)}
    return {
        name
        for base in bases
        for name, member in vars(base).items()
        if isinstance(member, FunctionType) and is_job_code(member)
    }


def list_job_classes(namespace: Mapping[str, object]) -> list[type]:
    """Return the job's classes in namespace, and in the job's modules that it refers to, directly or not."""
    classes, namespaces = dict[type, None](), [namespace]
    for names in namespaces:
        for value in list(names.values()):
            if not (isinstance(value, type | ModuleType | FunctionType) and is_job_code(value)):
                continue
            if isinstance(value, type):
                classes |= dict.fromkeys(filter(is_job_code, value.__mro__))
            module = value if isinstance(value, ModuleType) else sys.modules.get(value.__module__)
            if module and not any(vars(module) is each for each in namespaces):
                namespaces.append(vars(module))
    return list(classes)


@lru_cache(maxsize=4)
def _list_installation_directories(search_path: tuple[str, ...]) -> tuple[str, ...]:
    """Packages can also be installed elsewhere on the search path, as by `pip install --target`."""
    others = (directory for directory in search_path if directory and any(Path(directory).glob("*.dist-info")))
    return (*site.getsitepackages(), site.getusersitepackages(), *others)


@lru_cache(maxsize=16)
def _index_functions(source: str) -> dict[int, list[FunctionNode]]:
    """Return the functions by their first line, outermost first."""
    functions: dict[int, list[FunctionNode]] = {}
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, FunctionNode):
            functions.setdefault([*getattr(node, "decorator_list", ()), node][0].lineno, []).append(node)
    return functions


def _contains_code(node: ast.expr, code: CodeType) -> bool:
    start, end = (node.lineno, node.col_offset), (node.end_lineno, node.end_col_offset)
    spans = [
        ((line, column), (last, last_column)) for line, last, column, last_column in code.co_positions() if last_column
    ]
    return bool(spans) and all(start <= first and last <= end for first, last in spans)
