# A resumed worker wrote a consumed file again

- **Found by:** an independent check, r2b 7.
- **Symptom:** A node was paused while it wrote a file. Another published the part, a consumer removed it, and it returned when the node resumed.
- **Cause:** The cursor was read only before the write. The resumed worker also lowered it.
- **Fix:** The sequence of `deleted-pending-file.md` reads it again before the rename, and only raises it.
- **Test:** `test_paused_worker_does_not_write_a_consumed_file_again`.
- **Cost:** Two more attribute reads. A pause in the microseconds between that read and the rename still repeats the file.
