# Windows stopped firing after a disordered backlog

- **Found by:** an independent check, r4f; a regression of [in-band watermarks](../in-band-watermarks.md).
- **Symptom:** 45 s after the input had stopped, 262 of 659 due results were committed, and the job was `running` and fresh. More records resumed the firing.
- **Cause:** A window that had fired in part counted as being behind its in-band input, although the watermark had reached that input's time.
  The coordinator then left it to the next record.
- **Fix:** The input is compared with the watermark's time, not with that of its last complete firing.
- **Test:** `tests/engine/worker/test_partial_firing.py`
- **Cost:** None was seen. The partial firing starts because disordered input can pass a ceiling, which this does not change.
