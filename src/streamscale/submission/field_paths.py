"""Sets of paths, which select the parts of a value that a key depends on."""

from collections.abc import Iterable

# Names of fields and indexes, outermost first. The empty path is the whole value.
FieldPath = tuple[object, ...]
FieldPaths = frozenset[FieldPath]

# Stands for each element of a collection of records. Which records it has, and in what order, changes no key.
EACH = ...
WHOLE: FieldPaths = frozenset({()})
NOTHING: FieldPaths = frozenset()
_MAX_PATH_LENGTH = 4  # A loop such as `node = node.parent` would extend a path forever.
_MAX_PATH_COUNT = 32


def prefix_paths(prefix: FieldPath, paths: FieldPaths) -> FieldPaths:
    """A path that is shortened selects more, which can only make a key count as changed."""
    extended = frozenset((*prefix, *path)[:_MAX_PATH_LENGTH] for path in merge_paths(paths))
    return extended if len(extended) <= _MAX_PATH_COUNT else frozenset(path[:1] for path in extended)


def merge_paths(*path_sets: FieldPaths) -> FieldPaths:
    """Leave out the paths that a shorter one includes."""
    paths = NOTHING.union(*path_sets)
    return frozenset(path for path in paths if not any(path[:length] in paths for length in range(len(path))))


def select_paths(prefix: FieldPath, paths: Iterable[FieldPath]) -> FieldPaths:
    """Return what paths select within the part at prefix. EACH matches any name."""
    return frozenset(
        path[len(prefix) :]
        for path in paths
        if all(name == other or EACH in (name, other) for name, other in zip(prefix, path, strict=False))
    )


def list_fields(paths: FieldPaths) -> list[object]:
    """Return the outermost names, or none if paths select the whole value."""
    return [] if () in paths else sorted({path[0] for path in paths}, key=repr)
