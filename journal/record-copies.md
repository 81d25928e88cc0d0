# One rule for copying records

## Problem

`map`, `flat_map`, exchanges and `sort_by_time` copied by three rules. Pickle restores a `Struct`, an exception and most subclasses of
standard types by calling their constructor, so one that converts its arguments converted them again: a job committed 30000 instead of 300.
Each earlier repair [compared the result with the original](bugs/struct-post-init-on-edges.md), or [was undone](bugs/post-init-on-exchanges.md)
because it copied an object that the constructor looks up.

## Options

| Option | Outcome |
| --- | --- |
| Call the constructor, and repair what it changed | Release 0.5. It cannot see a change inside a field, and fails for a constructor that refuses its own result |
| Allocate the instance, and restore content and attributes | Chosen. It is what pickle does for a dataclass. Identity is lost, as for a dataclass, and an unpicklable attribute is an error |
| Pickle each record with the memo | Not built. It would keep references within a record on every edge, but needs one `dump` per record |

msgspec has no way to allocate a `Struct` without `__post_init__`, so `PyType_GenericAlloc` is called through `ctypes`. Content is
restored with the base type's methods, because pickle's replay through a subclass's `__setitem__` [had broken an earlier attempt](bugs/converted-subclasses.md).
A class with its own `__reduce__` keeps it. `__new__` of a direct subclass of `object` still runs: it gets no value to convert, and singletons rely on it.

## Cost

Dictionaries, lists, dataclasses and `Struct`s are copied without pickle. An exchange sends a batch of one such class as rows.
Microseconds per record of five fields, measured on a busy 32-core machine as the best of 15 runs; before and after:

| Record | `map` | `flat_map`, `process` | Exchange |
| --- | --- | --- | --- |
| Flat dictionary | 0.5, 0.5 | 0.4, 0.5 | 0.5, 0.5 |
| Dictionary with a list | 1.0, 1.2 | 3.4, 1.2 | 0.7, 0.7 |
| Flat dataclass | 12.8, 1.1 | 11.6, 1.1 | 11.8, 1.3 |
| Dataclass with a list | 10.1, 2.7 | 9.2, 2.7 | 5.9, 1.5 |
| Flat `Struct` | 1.8, 0.7 | 7.1, 0.7 | 5.3, 0.4 |
| `Struct` with a list | 2.2, 2.8 | 7.6, 2.7 | 6.3, 0.5 |
| Flat `Struct` with `__post_init__` | 2.3, 0.7 | 15.2, 0.7 | 17.3, 1.1 |

The earlier figures vary by up to two times with the machine's load.
