import json

from tests.support.cluster import rescale_and_wait, run_command, start_cluster, wait_for_state
from tests.support.fleets import FleetDirectory

SLOW_FUNCTIONS = """
def wait_for_model(batch):
    time.sleep(0.0006 * len(batch))

def wait_for_cache(batch):
    time.sleep(0.0001 * len(batch))

def enrich(batch):
    wait_for_model(batch)
    wait_for_cache(batch)
    return batch

job = Job("counter")
events = job.source("events", EventSource()).map_batches("enrich", enrich)
events.process_batches("count", count_batch, state={"count": np.int64}).sink("output")
"""


def test_profile_names_the_slow_line_on_all_workers_and_leaves_the_output_right(tmp_path):
    with start_cluster(tmp_path) as cluster:
        fleet = FleetDirectory(cluster, tmp_path / "fleet")
        job = fleet.add_job("counter", paused=True)
        with (fleet.path / "counter.py").open("a") as file:
            file.write(SLOW_FUNCTIONS)
        fleet.apply_fleet()
        wait_for_state(job.client, "counter")
        rescale_and_wait(job.client, "counter", {"enrich": 2})
        job.log.set_rate(1500)

        def run_profile(*options):
            result = run_command("profile", "counter", "--directory", cluster.directory.root, *options)
            return result.stdout + result.stderr

        heading, _, _, first_row, *_ = run_profile("--seconds=4").splitlines()
        line_number = (fleet.path / "counter.py").read_text().splitlines().index("def wait_for_model(batch):") + 2
        assert first_row.split()[1:4] == ["enrich", "wait_for_model", f"(counter.py:{line_number})"], heading
        assert json.loads(run_profile("--seconds=0.2", "--json"))["worker_count"] >= 2
        assert ";enrich (counter.py:" in run_profile("--seconds=2", "--folded")
        assert "has no worker on node 'absent'" in run_profile("--node=absent")
        job.verify_output()
        job.client.cancel_job("counter")
        wait_for_state(job.client, "counter", "cancelled")
        assert "has no worker" in run_profile()
