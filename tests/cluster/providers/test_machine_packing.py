from streamscale.cluster.providers.machine_packing import MachinePacker


def build_machines(*counts):
    return {
        f"{machine}{index}": machine for machine, count in zip("abcd", counts, strict=True) for index in range(count)
    }


def test_emptiest_machines_are_drained_after_the_delay_and_each_vacancy_is_tried_once():
    packer, machines = MachinePacker(), build_machines(3, 2, 1, 1)
    assert packer.select_nodes_to_drain(build_machines(4, 4, 4, 4), 10, 0) == []
    drains = {time_s: nodes for time_s in range(1, 99) if (nodes := packer.select_nodes_to_drain(machines, 10, time_s))}
    assert drains == {11: ["c0", "d0"], 22: ["d0"]}
    assert packer.select_nodes_to_drain(build_machines(4, 3, 0, 0), 0, 100) == []
    assert packer.emptying_machines == set()
