from streamscale.flink.responses import ClusterOverview, Plan, PlanInput, PlanNode, Vertex
from streamscale.flink.slots import SlotLedger
from streamscale.flink.topology import build_topology, find_forward_edges


def test_diamond_with_free_text_and_repeated_names():
    names = {"d": "Sink: <b>out</b>", "c": "映射", "b": "映射", "a": "Source: in -> Map"}
    vertices = [Vertex(key, name, 2, 128, 0, {}, "sink" if key == "d" else "default") for key, name in names.items()]
    plan = Plan(
        [
            PlanNode("d", inputs=[PlanInput("b", "FORWARD"), PlanInput("c", "RESCALE")]),
            PlanNode("c", "Window(TumblingEventTimeWindows(5000))", [PlanInput("a", "HASH")]),
            PlanNode("b", inputs=[PlanInput("a", "HASH")]),
            PlanNode("a"),
        ]
    )
    topology = build_topology(vertices, plan, find_forward_edges(plan))
    assert [operator.kind for operator in topology.graph.operators] == ["source", "keyed", "window", "sink"]
    assert topology.graph.groups["unnamed-b"].operators == ("unnamed-b", "Sink-b-out-b")
    assert topology.count_slots({"Source-in-Map": 1, "unnamed-b": 3, "unnamed-c": 5}) == 5 + 3


def test_slots_claimed_by_one_rescale_are_not_offered_to_another():
    ledger = SlotLedger(max_slot_count=12)
    ledger.claims["job"] = 5
    assert ledger.count_free_slots(ClusterOverview(taskmanager_count=5, slot_count=10, free_slot_count=4)) == 1
