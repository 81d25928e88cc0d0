# A Flink job was scaled down to less heap than its state

- **Found by:** a review of the documented limits (K36).
- **Symptom:** On the mock, 6 GiB of state in the default `hashmap` backend went from 12 slots to one with 1 GiB of heap.
- **Cause:** The fit check knew only `--taskmanager-disk-mb`.
- **Fix:** For a job with a heap backend, the checkpoint must also fit each slot's share of the task heap, which Flink 1.20 and
  2.4 were seen to report. It needs no option.
- **Test:** `tests/flink/test_job.py::test_scale_down_stops_where_heap_state_fits_the_heap`.
- **Cost:** One more GET in each cycle that proposes a rescale of such a job.
- **Still open:** Objects are larger than their serialized form. Flink reports the used heap only for a whole TaskManager,
  with garbage and other jobs' objects, so the ratio cannot be measured, and any constant would be wrong for some jobs.
