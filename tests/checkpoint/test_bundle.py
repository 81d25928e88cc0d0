import pytest

from streamscale.checkpoint.bundle import BundleOwner, BundlePart, read_bundle_owners, write_bundle
from streamscale.storage.base import CorruptObjectError


@pytest.mark.parametrize("job_count", [1, 2000])
def test_parts_and_owners_round_trip_in_one_object(object_store, job_count):
    parts = [BundlePart(f"job-{index // 2}", 3, 7, str(index).encode()) for index in range(2 * job_count)]
    locations = write_bundle(object_store, "state", parts)
    assert len(object_store.list_objects("")) == 1
    assert [object_store.get_range(item.path, item.offset, item.length) for item in locations] == [
        part.data for part in parts
    ]
    expected_owners = [BundleOwner(f"job-{index}", 3, 7) for index in range(job_count)]
    assert read_bundle_owners(object_store, locations[0].path) == expected_owners


@pytest.mark.parametrize(("offset", "message"), [(0, "not a bundle"), (4, "format version 0"), (24, "checksum")])
def test_corrupt_header_is_refused(object_store, offset, message):
    (location,) = write_bundle(object_store, "output", [BundlePart("job", 1, 1, b"data")])
    content = bytearray(object_store.get(location.path))
    content[offset] ^= 2
    object_store.put("output/corrupt", content)
    with pytest.raises(CorruptObjectError, match=message):
        read_bundle_owners(object_store, "output/corrupt")
