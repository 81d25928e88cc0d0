"""Functions for the state in a WorkerHarness."""


def count_state_bytes(harness):
    return sum(
        each.get_key_group_bytes().sum() for _, worker in harness.workers.values() for each in worker.stores.values()
    )


def upgrade_job(harness, build_job):
    for slot in list(harness.workers):
        harness.kill_worker(slot)
    harness.build_job = build_job
    harness.deploy(harness.assignment)
