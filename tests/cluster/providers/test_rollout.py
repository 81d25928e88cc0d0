from streamscale.cluster.providers.rollout import Rollout


def test_a_twentieth_of_the_nodes_is_replaced_at_a_time_while_new_agents_start():
    rollout, outdated_ids = Rollout(), {f"node-{index:02}" for index in range(40)}
    assert rollout.select_nodes_to_drain(outdated_ids, 40, False) == {"node-00", "node-01"}
    assert rollout.select_nodes_to_drain(outdated_ids, 42, False) == {"node-00", "node-01"}
    outdated_ids.remove("node-00")
    assert rollout.select_nodes_to_drain(outdated_ids, 41, True) == {"node-01"}
    assert rollout.select_nodes_to_drain(outdated_ids, 41, False) == {"node-01", "node-02"}
    assert Rollout().select_nodes_to_drain({"a", "b"}, 2, False) == {"a"}
