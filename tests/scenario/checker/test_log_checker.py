import dataclasses

from streamscale.checkpoint.references import ObjectRange, OutputInfo, OutputRef
from streamscale.scenario.checker.bundle_cache import load_part
from streamscale.scenario.checker.log_checker import CheckpointDigest, check_committed_output
from streamscale.scenario.measurements import OutputViolations
from tests.support.scenarios import create_scenario


def test_output_that_a_reader_saw_must_stay_in_the_log(tmp_path, object_store):
    scenario = create_scenario(tmp_path, source={"peak_rate": 0})
    assert check_committed_output(scenario, object_store, {"job": "shard"}, {"job": []}) == OutputViolations()
    observed = {"job": [CheckpointDigest(checksum=1, record_count=7)]}
    assert check_committed_output(scenario, object_store, {"job": "shard"}, observed) == OutputViolations(lost=7)


def test_violations_of_all_shards_are_added(tmp_path, object_store):
    scenario = create_scenario(tmp_path, source={"peak_rate": 0})
    scenario = dataclasses.replace(scenario, jobs=[dataclasses.replace(scenario.jobs[0], name=name) for name in "ab"])
    observed = {"a": [CheckpointDigest(checksum=1, record_count=7)], "b": [CheckpointDigest(2, 4)]}
    violations = check_committed_output(scenario, object_store, {"a": "first", "b": "second"}, observed)
    assert violations == OutputViolations(lost=11)


def test_parts_of_one_bundle_are_downloaded_together(tmp_path, object_store):
    object_store.put("output/a/bundle", b"firstsecond")
    (cache_directory := tmp_path / "cache").mkdir()
    contents = []
    for offset, length in (0, 5), (5, 6):
        part = OutputRef(OutputInfo("sink", 1, 0, 1, 0), ObjectRange("output/a/bundle", offset, length))
        contents.append(load_part(object_store, cache_directory, part).content)
        object_store.delete(["output/a/bundle"])
    assert contents == [b"first", b"second"]
