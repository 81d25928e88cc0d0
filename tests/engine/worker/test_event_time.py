"""Real workers under the coordinator's own watermark logic must give the output of a sequential run."""

import itertools

import pytest

from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT
from streamscale.graph.watermark import Watermark
from tests.engine.worker.random_jobs import FINAL_TIME_MS, RandomJob, SequentialRun
from tests.support.tracked_run import TrackedRun


@pytest.mark.usefixtures("immediate_confirmation")
@pytest.mark.parametrize("seed", range(8))
def test_output_equals_that_of_a_sequential_run(start_workers, seed):
    job = RandomJob(seed)
    run = TrackedRun(start_workers(job.build_job, range(1, 4), seed), record_limits=range(1, 9))
    run.run_until_watermark(Watermark(FINAL_TIME_MS))

    expected = SequentialRun(job)
    for cut in run.cuts:
        expected.apply_cut(cut)
    dead_letters = run.harness.output.pop(DEAD_LETTER_OUTPUT, {})
    assert run.harness.output == expected.output
    late_values = {name: sorted(letter["record"] for letter in letters) for name, letters in dead_letters.items()}
    assert late_values == {name: sorted(values) for name, values in expected.late_values.items()}
    for earlier, later in itertools.pairwise(run.cuts):
        assert all(watermark <= later.watermarks[name] for name, watermark in earlier.watermarks.items())
    for cut, step in itertools.product(run.cuts, job.steps):
        for upstream in cut.watermarks.keys() & step.inputs if step.name in cut.watermarks else ():
            assert cut.watermarks[step.name].time_ms <= cut.watermarks[upstream].complete_time_ms
    assert run.has_partial_firing()
