import mmap

import numpy as np

from streamscale.engine.state import arrays


def test_gather_requests_its_pages_only_after_a_disk_read(tmp_path, monkeypatch):
    requests, block_counts = [], iter([0, 0, 0, 8, 8, 8])

    class RecordingMapping(mmap.mmap):
        def madvise(self, *arguments):
            requests.append(arguments)
            super().madvise(*arguments)

    monkeypatch.setattr(mmap, "mmap", RecordingMapping)
    monkeypatch.setattr(arrays, "MAX_IN_MEMORY_BYTES", 0)
    monkeypatch.setattr(arrays, "count_read_blocks", lambda: next(block_counts))
    page_length = mmap.PAGESIZE // 4
    array = arrays.SpillingArray(np.uint32, 9 * page_length + 1, tmp_path / "rows")
    indexes = np.array([9, 0, 1, 0]) * page_length
    array.put(indexes, indexes.astype(np.uint32))
    array.take(indexes)
    array.take(indexes)
    assert requests == [(mmap.MADV_RANDOM,)] * 2
    assert array.take(indexes).tolist() == indexes.tolist()
    page_requests = [(mmap.MADV_WILLNEED, 0, 2 * mmap.PAGESIZE), (mmap.MADV_WILLNEED, 9 * mmap.PAGESIZE, mmap.PAGESIZE)]
    assert requests[2:] == page_requests * 2  # of the elements and of their checksums
