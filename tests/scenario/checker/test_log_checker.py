from streamscale.scenario.checker.log_checker import CheckpointDigest, check_committed_output
from streamscale.scenario.measurements import OutputViolations
from tests.support.scenarios import create_scenario


def test_output_that_a_reader_saw_must_stay_in_the_log(tmp_path, object_store):
    scenario = create_scenario(tmp_path, source={"peak_rate": 0})
    assert check_committed_output(scenario, object_store, {"job": "shard"}, {"job": []}) == OutputViolations()
    observed = {"job": [CheckpointDigest(checksum=1, record_count=7)]}
    assert check_committed_output(scenario, object_store, {"job": "shard"}, observed) == OutputViolations(lost=7)
