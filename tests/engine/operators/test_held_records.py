"""The records that sort_by_time holds are read by later versions of the job's classes."""

import pickle
import sys
import types

import pytest

from streamscale.engine.operators.key_states import KeyContext
from streamscale.engine.operators.time_sort import hold_record, release_records

HEADERS = {
    "struct": "class {}(msgspec.Struct):",
    "named_tuple": "class {}(typing.NamedTuple):",
    "dataclass": "@dataclasses.dataclass\nclass {}:",
    "slots": "@dataclasses.dataclass(frozen=True, slots=True)\nclass {}:",
}


@pytest.fixture
def load_module(monkeypatch):
    def load_code(code):
        module = types.ModuleType("held_job")
        monkeypatch.setitem(sys.modules, "held_job", module)
        exec(f"import dataclasses, enum, msgspec, typing\n{code}", vars(module))
        return module

    return load_code


@pytest.fixture(params=HEADERS)
def define_classes(request, load_module):
    def load_classes(**bodies):
        return load_module("\n".join(f"{HEADERS[request.param].format(name)} {body}" for name, body in bodies.items()))

    return load_classes


def create_context(record):
    hold_record((record, b""), context := KeyContext("a", None))
    return context


@pytest.mark.parametrize(
    ("name", "body", "expected"),
    [
        ("Transfer", "payee: str; payer: str", "Transfer(payee='bob', payer='ada')"),
        ("Payment", "payer: str; payee: str", "Payment(payer='ada', payee='bob')"),
        ("Transfer", "payer: str; fee: int = 1; payee: str = ''", "Transfer(payer='ada', fee=1, payee='bob')"),
        ("Transfer", "payee: str", "Transfer(payee='bob')"),
    ],
)
def test_fields_keep_their_values(define_classes, name, body, expected):
    context = create_context([define_classes(Transfer="payer: str; payee: str").Transfer("ada", "bob")])
    define_classes(**{name: body})
    assert repr(list(release_records(context))) == f"[[{expected}]]"


@pytest.mark.parametrize(
    "bodies", [{"Order": "number: int = 0"}, {"Order": "id: int; total: int"}, {"Refund": "id: int"}]
)
def test_ambiguous_change_fails_the_job(define_classes, bodies):
    context = create_context(define_classes(Order="id: int", Refund="id: int").Order(7))
    define_classes(**bodies)
    with pytest.raises(TypeError, match="sort_by_time holds a record of class Order"):
        list(release_records(context))


def test_renumbered_enum_keeps_its_member(load_module):
    context = create_context(load_module("class Kind(enum.Enum): A = 1; B = 2").Kind.A)
    module = load_module("class Kind(enum.Enum): B = 1; A = 2")
    assert list(release_records(context)) == [module.Kind.A]


def test_cycle_and_undeclared_attribute_are_kept(load_module):
    span = load_module("@dataclasses.dataclass\nclass Span: name: str").Span("root")
    span.parent = span
    (released,) = release_records(create_context(span))
    assert released.parent is released and released.name == "root"


def test_pickle_of_release_0_4_is_released():
    assert list(release_records(KeyContext("a", [(0, pickle.dumps({"id": 1}))]))) == [{"id": 1}]


def test_assigned_cached_property_is_kept(load_module):
    code = "import functools\n@dataclasses.dataclass\nclass Order: price = functools.cached_property(lambda _: 100)"
    order = load_module(code).Order()
    order.price -= 10
    assert [each.price for each in release_records(create_context(order))] == [90]


@pytest.mark.parametrize(
    "definition",
    ["def __post_init__(self): self.derived = [1]"]
    + [f"derived = functools.cached_property(lambda _: {each})" for each in ("[1]", "re.match('a', 'a')", "PLAN")],
)
def test_derived_attribute_of_a_struct_is_released(load_module, definition):
    code = "import functools, re\nPLAN = object()\nclass Order(msgspec.Struct, dict=True):\n id: int\n "
    order = load_module(code + definition).Order(7)
    expected = repr(order.derived)
    (released,) = release_records(create_context(order))
    assert (released, repr(released.derived)) == (order, expected)


# Order(7) with flags=["large"], as builds of 0.5 stored it.
STRUCT_WITH_ATTRIBUTE = (
    b"\x80\x04\x95\x9a\x00\x00\x00\x00\x00\x00\x00\x8c)streamscale.engine.operator"
    b"s.held_records\x94\x8c\x0fcreate_instance\x94\x93\x94(\x8c\x08he"
    b"ld_job\x94\x8c\x05Order\x94\x8c\x02id\x94\x85\x94)t\x94}\x94h\x05K\x07s\x86\x94R\x94h\x00\x8c\x0e"
    b"set_attributes\x94\x93\x94h\n}\x94\x8c\x05flags\x94]\x94\x8c\x05large\x94a"
    b"s\x86R0."
)


def test_stored_attribute_of_a_struct_is_restored(load_module):
    module = load_module("class Order(msgspec.Struct, dict=True):\n id: int\n def __post_init__(self): self.flags = []")
    (released,) = release_records(KeyContext("a", [(0, STRUCT_WITH_ATTRIBUTE)]))
    assert (released, released.flags) == (module.Order(7), ["large"])


def test_attribute_that_release_0_5_omitted_is_rebuilt(load_module):
    load_module("class Order(msgspec.Struct, dict=True):\n id: int\n def __post_init__(self): self.total = self.id")
    (released,) = release_records(KeyContext("a", [(0, STRUCT_WITH_ATTRIBUTE)]))
    assert released.total == 7


def test_stored_attribute_is_omitted_if_the_struct_no_longer_has_a_dict(load_module):
    module = load_module("class Order(msgspec.Struct): id: int")
    assert list(release_records(KeyContext("a", [(0, STRUCT_WITH_ATTRIBUTE)]))) == [module.Order(7)]


def test_class_as_a_value_is_released(define_classes):
    record = {"type": define_classes(Order="id: int").Order}
    assert list(release_records(create_context(record))) == [record]
