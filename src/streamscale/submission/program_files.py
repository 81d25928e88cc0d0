"""Finds the modules and data files that are shipped with a job file, so that all of its workers run one version."""

import ast
import importlib.util
import site
import sys
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec, PathFinder
from pathlib import Path

from streamscale.errors import InvalidInputError

MAX_SHIPPED_BYTES = 16 << 20
MAX_SHIPPED_FILE_COUNT = 10_000
_MAX_PATH_LENGTH = 255


class FileCollector:
    """A job's own module is one that is not installed: it is beside the job file, on PYTHONPATH or editable."""

    def __init__(self, job_path: Path, excluded_names: Collection[str] = ()) -> None:
        self.files: dict[str, bytes] = {}  # by path relative to the directory from which modules are imported
        self.working_files: dict[str, bytes] = {}
        self._job_path = job_path.absolute()
        self._excluded_paths = {Path(name) for name in excluded_names}
        self._visited_modules = {"streamscale", "__main__", *sys.stdlib_module_names, *excluded_names}
        self._byte_count = 0

    def add_dependencies(self, source_code: bytes, path: Path, root: Path) -> None:
        """Add what the source file at path imports, also inside functions, and the files beside it that it names."""
        try:
            tree = ast.parse(source_code)
        except (SyntaxError, ValueError):
            return  # It is reported with its line if the file is loaded.
        nodes = list(_walk_statements(tree))
        self.add_modules(alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names)
        self.add_modules(node.module or "" for node in nodes if isinstance(node, ast.ImportFrom) and not node.level)
        if b"__file__" in source_code:
            for name in {name for node in ast.walk(tree) if (name := _get_path_literal(node))}:
                if not name.is_absolute() and ".." not in name.parts and (path.parent / name).is_file():
                    self._add_file(path.parent / name, root)

    def add_modules(self, names: Iterable[str]) -> None:
        """Add each top-level module that is the job's own. A package is added whole."""
        for name in sorted({name.partition(".")[0] for name in names} - self._visited_modules):
            self._visited_modules.add(name)
            if (spec := self._find_module(name)) is None:
                continue
            for location in map(Path, spec.submodule_search_locations or [spec.origin or ""] * spec.has_location):
                if not location.exists() or self._is_installed(location):
                    continue
                # A namespace package can be any directory, such as one that holds the job's input.
                paths = _list_files(location, "*" if spec.has_location else "*.py")
                # Compiled code depends on the platform, so it is installed on each node.
                if not any(path.name.endswith(tuple(EXTENSION_SUFFIXES)) for path in paths):
                    for path in paths:
                        self._add_file(path, location.parent)

    def add_included_path(self, name: str) -> None:
        """Add a file or a directory, given relative to the job file's directory."""
        root = self._job_path.parent
        if Path(name).is_absolute() or ".." in Path(name).parts or not (root / name).exists():
            raise InvalidInputError(f"--include {name}: expected a file or directory under {root}, relative to it")
        for path in _list_files(root / name, "*"):
            self._add_file(path, root)

    def add_working_file(self, name: str) -> None:
        if name not in self.working_files and not self._is_excluded(Path(name)) and Path(name).is_file():
            self.working_files[name] = self._read_file(Path(name), name)

    def _find_module(self, name: str) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, [str(self._job_path.parent)])
        if spec and spec.has_location and spec.origin != str(self._job_path):
            return spec
        with suppress(ImportError, ValueError):
            spec = importlib.util.find_spec(name) or spec
        return None if spec is None or spec.origin == str(self._job_path) else spec

    def _is_installed(self, location: Path) -> bool:
        if any(map(location.is_relative_to, [*site.getsitepackages(), site.getusersitepackages()])):
            return True
        return location.parent != self._job_path.parent and any(location.parent.glob("*.dist-info"))

    def _is_excluded(self, path: Path) -> bool:
        return not self._excluded_paths.isdisjoint((path, *path.parents))

    def _add_file(self, path: Path, root: Path) -> None:
        name = str(path.relative_to(root))
        if name not in self.files and not self._is_excluded(Path(name)):
            self.files[name] = self._read_file(path, name)
            if path.suffix == ".py":
                self.add_dependencies(self.files[name], path, root)

    def _read_file(self, path: Path, name: str) -> bytes:
        try:
            self._byte_count += path.stat().st_size
            if self._byte_count > MAX_SHIPPED_BYTES or len(self.files) >= MAX_SHIPPED_FILE_COUNT:
                raise InvalidInputError(
                    f"with {path}, the job's modules and data files exceed {MAX_SHIPPED_BYTES} bytes or "
                    f"{MAX_SHIPPED_FILE_COUNT} files; put large ones on every node, and pass --exclude {name}"
                )
            return path.read_bytes()
        except OSError as error:
            raise InvalidInputError(f"cannot read {path}, which the job uses: {error.strerror}") from error


def _list_files(location: Path, pattern: str) -> list[Path]:
    """Hidden files, such as .env and .git, and bytecode caches are left out of a directory."""
    if location.is_file():
        return [location]
    return sorted(
        path
        for path in location.rglob(pattern)
        if not any(part.startswith((".", "__pycache__")) for part in path.relative_to(location).parts)
        and path.is_file()
    )


def _walk_statements(node: ast.AST) -> Iterator[ast.AST]:
    """Unlike ast.walk, skip expressions, which are most of the nodes."""
    for field in ("body", "orelse", "handlers", "finalbody", "cases"):
        for child in getattr(node, field, ()):
            yield child
            yield from _walk_statements(child)


def _get_path_literal(node: ast.AST) -> Path | None:
    """Return the constant end of a path: "a/b" for "a/b", for `base / "a" / "b"` and for `join(base, "a", "b")`."""
    match node:
        case ast.Constant(str(text)) if text.isprintable() and len(text.encode()) <= _MAX_PATH_LENGTH:
            return Path(text)
        case ast.BinOp(left, ast.Div(), right) if name := _get_path_literal(right):
            return (_get_path_literal(left) or Path()) / name
        case ast.Call(ast.Attribute(attr="join" | "joinpath"), arguments):
            return Path(*filter(None, map(_get_path_literal, arguments)))
    return None
