import numpy as np
import pytest

from tests.engine.state.cluster import KEY_GROUP_COUNT


@pytest.mark.parametrize(("disk_fraction", "is_rewritten"), [(0.55, False), (0.85, True)])
def test_dead_values_are_rewritten_only_if_disk_space_is_scarce(cluster, disk_fraction, is_rewritten):
    cluster.limit_disk(int(200 * 2 * 40960 / disk_fraction))
    cluster.restore(np.zeros(KEY_GROUP_COUNT, np.int64))
    cluster.run_checkpoint(range(200), payload_bytes=40960)
    cluster.run_checkpoint(range(0, 200, 4), delete_fraction=1)
    value_logs = cluster.stores[0]._table.value_logs.values()
    assert any(log.is_reclaiming or log._select_file_to_copy() for log in value_logs) == is_rewritten
    cluster.verify_state()
