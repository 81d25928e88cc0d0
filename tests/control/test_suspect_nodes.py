import itertools

from streamscale.control.suspect_nodes import SuspectNodes


def list_suspects(*phases):
    """Each phase is (duration_s, generation, the IDs of the stragglers' nodes). Return the suspects after each."""
    suspects, times_s, results = SuspectNodes(), itertools.count(), []
    for duration_s, generation, node_ids in phases:
        for now_s in itertools.islice(times_s, duration_s):
            suspects.add_sample(set(node_ids), (1, generation), now_s)
        results.append("".join(sorted(suspects.node_ids)))
    return results


def test_only_a_lasting_straggler_makes_its_node_suspect():
    assert list_suspects((30, 1, ""), (8, 1, "a"), (8, 1, ""), (8, 1, "a"), (8, 2, "a")) == ["", "", "", "", "a"]


def test_straggler_that_follows_its_keys_is_moved_only_once():
    assert list_suspects((30, 1, ""), (20, 1, "a"), (20, 2, ""), (3600, 2, "b")) == ["", "a", "", ""]


def test_new_worker_gets_time_to_fill_its_caches():
    assert list_suspects((30, 1, ""), (100, 2, "b"), (30, 2, "b")) == ["", "", "b"]
