"""A third of the nodes, a coordinator, the leading controller and etcd's leader fail together, under load."""

from collections import Counter
from contextlib import ExitStack

from streamscale.cluster.config import NodeSize
from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from streamscale.scheduler.demand import GroupDemand
from tests.support.cluster import CountingJob, start_cluster, wait_for_state
from tests.support.waiting import wait_until


def count_ready_nodes(client):
    return Counter(node.zone for node in client.list_nodes() if node.state == "ready")


def test_job_outlives_a_zone_whose_nodes_are_replaced_in_the_others(tmp_path):
    with ExitStack() as stack:
        (etcd := LocalEtcdCluster(tmp_path / "etcd")).start()
        stack.callback(etcd.stop)
        options = {"zones": ("a", "b", "c"), "min_nodes": 6, "max_nodes": 10, "node_size": NodeSize(slot_count=1)}
        cluster = stack.enter_context(start_cluster(tmp_path, metadata_url=etcd.url, coordinator_count=3, **options))
        cluster.start_controller()
        job = CountingJob(cluster)
        wait_until(lambda: count_ready_nodes(job.client) == {"a": 2, "b": 2, "c": 2})
        demand = {"events": GroupDemand(1, 0.9), "count": GroupDemand(4, 3.6)}
        job.submit(initial_demand=demand, settings_patch={"policy": "static"})
        job.log.set_rate(500)
        wait_for_state(job.client, job.name)
        wait_until(job.output.read_records)

        coordinator = next(each for each in cluster.coordinators if "took over a shard" in each.log_path.read_text())
        zone, agents = coordinator.spec.config.access.zone, cluster.get_agents()
        assert any(node.jobs for node in job.client.list_nodes() if node.zone == zone)
        lost_agents = [agent for agent in agents.values() if agent.spec.config.access.zone == zone]
        etcd.pause_member(etcd.get_leader_index())
        for process in (*lost_agents, coordinator, cluster.controllers[0]):
            process.pause()

        event_count = job.log.count_events()
        wait_until(lambda: len(job.output.read_records()) > event_count + 500, description="output after the fault")
        wait_until(lambda: len(cluster.get_agents().keys() - agents.keys()) >= 2, description="replacements")
        wait_until(lambda: sum(count for key, count in count_ready_nodes(job.client).items() if key != zone) >= 6)
        new_agents = [agent for name, agent in cluster.get_agents().items() if name not in agents]
        assert zone not in {agent.spec.config.access.zone for agent in new_agents}
        job.verify_output()
