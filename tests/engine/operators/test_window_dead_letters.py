from tests.engine.operators.test_operators import define_job
from tests.engine.operators.test_record_errors import add_window


def test_dead_letter_of_a_window_has_its_state_before_the_call(start_workers):
    def compute_trimmed_mean(_window, amounts):
        del amounts[0], amounts[-1]
        return sum(amounts) / len(amounts)

    windows = [[1, 2, 3], [58, 59], [7]]
    events = [("a", index * 1000, amount) for index, amounts in enumerate(windows) for amount in amounts]
    harness = start_workers(
        define_job(events, lambda stream: add_window(stream, result=compute_trimmed_mean, on_error="dead_letter"))
    )
    harness.checkpoint(watermark_ms=3000)
    assert harness.output["output"] == {"a": [2]}
    assert sorted(letter["record"]["state"] for letter in harness.output["dead-letters"]["bad"]) == [[7], [58, 59]]
