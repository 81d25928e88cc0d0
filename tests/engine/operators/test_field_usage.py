"""A function's fields are reported only if it cannot observe any other."""

import functools
import operator

import pytest

from streamscale.engine.operators.field_usage import find_read_fields, is_field_expression


def emit_views(event):
    total = event["bytes"]
    for tag in event.get("tags", ()):
        yield total, tag, event["device"]["type"]


def reassign_parameter(event):
    event = event["inner"]
    return event["name"]


def assign_field(event):
    event["name"] = 1


def increment_field(event):
    event["count"] += 1


def call_helper(*arguments):
    return arguments


@pytest.mark.parametrize(
    ("function", "expected"),
    [
        (lambda event: 1, set()),
        (lambda event: event["status"] == 200 and "user" in event, {"status", "user"}),
        (lambda event, other=None: (other, event["a"], other, event.get("b"), event.get("c", 0)), {"a", "b", "c"}),
        (lambda event: f"{event['a']}event" if "b" not in event else None, {"a", "b"}),
        (emit_views, {"bytes", "tags", "device"}),
    ],
)
def test_constant_accesses_give_their_fields(function, expected):
    assert find_read_fields(function) == expected


@pytest.mark.parametrize(
    "function",
    [
        lambda event: event,
        lambda event: {**event, "a": event["a"]},
        lambda event: bool(event) and event["a"],
        lambda event, name="a": event[name],
        lambda event, name="a": event["a" + name],
        lambda event, name="a": event["a" if name else "b"],
        lambda event, name="a": event.get("a" + name),
        lambda event, name="a": event.get("a" if name else "b"),
        lambda event, name="a": event.get("a", event),
        lambda event, name="a": (name or "b") in event,
        lambda event, name="a": event in [name],
        lambda event, name="a": call_helper(event, name)["a"],
        lambda event: call_helper(event.get, "a"),
        lambda event: call_helper(event, "a"),
        lambda event: event.pop("a"),
        lambda event: event[0],
        lambda event: [event[name] for name in "ab"],
        lambda event: lambda: event,
        lambda event: locals(),
        lambda *arguments: arguments[0]["a"],
        reassign_parameter,
        assign_field,
        increment_field,
        functools.partial(call_helper, 1),
        operator.itemgetter("a"),
        str,
    ],
)
def test_any_other_use_needs_the_whole_record(function):
    assert find_read_fields(function) is None


LIMITS = {"a": []}


@pytest.mark.parametrize(
    "function",
    [
        lambda event: event["status"] == 200 and not event.get("retry", False),
        lambda event: {"a": event["a"], "b": [event["b"]["c"], -event["d"] // 2], "e": (1, 2)},
        lambda event: event["a"].strip().lower() if "b" in event else 0 < event["c"] < 9,
        lambda event: (event["a"] or "unknown", event["b"] in {1, 2}, event["c"] is None),
    ],
)
def test_function_of_only_fields_and_constants_is_an_expression(function):
    assert is_field_expression(function, may_repeat_fields=False)


def test_repeated_field_could_be_shared_within_a_result():
    def repeat_field(event):
        return [event["a"], event["a"]]

    assert is_field_expression(repeat_field, True) and not is_field_expression(repeat_field, False)


@pytest.mark.parametrize(
    "function",
    [
        lambda event: event,
        lambda event: [event["a"]] * 2,
        lambda event: LIMITS[event["a"]],
        lambda event, limits=LIMITS: [event["a"], limits],
        (lambda limits: lambda event: [event["a"], limits])(LIMITS),
        lambda event: event["a"].pop(),
        lambda event: event["a"].get,
        lambda event: [tags := event["a"], tags],
        lambda event: [each for each in event["a"]],  # noqa: C416
        lambda event: call_helper(event["a"]),
        lambda event: event["a"] ** event["b"],
        emit_views,
        assign_field,
        increment_field,
        operator.itemgetter("a"),
    ],
)
def test_function_that_may_share_change_or_loop_is_no_expression(function):
    assert not is_field_expression(function, may_repeat_fields=True)
