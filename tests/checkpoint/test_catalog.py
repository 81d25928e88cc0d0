import numpy as np
import pytest

from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.checkpoint.references import ObjectRange, SegmentInfo, SegmentRef


def create_segment(since_epoch, epoch, key_groups, operator="count", path="state/a"):
    info = SegmentInfo(operator, since_epoch, epoch, np.array(key_groups, "<u2").tobytes())
    return SegmentRef(info, ObjectRange(path, 0, 1))


def test_segment_is_live_until_all_of_its_key_groups_are_superseded():
    catalog = SegmentCatalog([create_segment(0, 1, [0, 1], path="old"), create_segment(0, 2, [0], path="new")])
    assert catalog.get_paths() == {"old", "new"}
    masks = [mask.tolist() for _, mask in catalog.select_live_masks("count", np.ones(2, bool))]
    assert masks == [[False, True], [True, False]]
    catalog.add_segments([create_segment(0, 3, [1], path="new")])
    assert catalog.get_paths() == {"new"}


def test_other_operators_and_segments_of_the_same_epoch_are_not_superseded():
    segments = [create_segment(0, 1, [0], "other"), create_segment(0, 2, [0]), create_segment(0, 2, [0], path="b")]
    assert SegmentCatalog(segments).list_segments() == segments


@pytest.mark.parametrize("seed", range(5))
def test_selection_matches_one_chain_per_key_group(seed):
    random = np.random.default_rng(seed)
    catalog = SegmentCatalog()
    chains = [[] for _ in range(12)]
    for epoch in range(1, 60):
        segments = []
        for key_groups in np.split(random.permutation(12)[:6], 2):
            since_epoch = epoch - 1 if random.random() < 0.7 else int(random.integers(epoch))
            segments.append(create_segment(since_epoch, epoch, sorted(key_groups)))
            for key_group in key_groups:
                chains[key_group] = [old for old in chains[key_group] if old.info.since_epoch < since_epoch]
                chains[key_group].append(segments[-1])
        catalog.add_segments(segments)
        assert set(catalog.list_segments()) == {segment for chain in chains for segment in chain}
    for key_group, chain in enumerate(chains):
        mask = np.arange(12) == key_group
        assert SegmentCatalog(catalog.list_segments()).select_segments("count", mask) == chain
        assert catalog.select_segments("count", mask, 40) == [segment for segment in chain if segment.info.epoch > 40]


def test_late_compaction_supersedes_only_the_deltas_up_to_its_own_epoch():
    deltas = [create_segment(epoch - 1, epoch, [0, 1]) for epoch in range(1, 5)]
    catalog, base = SegmentCatalog(deltas), create_segment(0, 2, [0])
    catalog.add_segments([base])
    for each in (catalog, SegmentCatalog(catalog.list_segments())):
        assert each.select_segments("count", np.array([True, False])) == [base, *deltas[2:]]
        assert each.select_segments("count", np.array([False, True])) == deltas
