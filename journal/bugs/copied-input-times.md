# Input files that are copied during a stop leave windows open

- **Found by:** an independent check, r2g 3. It is a regression of the fix for [a lag that began during a stop](lag-during-a-stop.md).
- **Symptom:** One file ended 16 s before the other during a stop, and the directory was copied without its times. 18 s of windows stayed open; 2 s without the copy.
- **Cause:** The new modification time reads as a lag, so the series holds the watermark through the silence that follows.
- **Why it is open:** A copy has the same bytes and times as files whose producers flushed late, and have more records. Those need the wait.
  Open windows lose nothing and close with newer records, while undoing that fix would make records late.
- **Test:** `test_files_that_were_copied_during_a_stop_do_not_hold_the_watermark` in `tests/known_issues/test_watermarks.py` is expected to fail.

A [fix by the directory's birth time](copied-input-directory.md) lost records, and is undone.

No fix is possible. That attempt could tell a copy from its original, but the copy has erased the times that tell its two histories apart. The job stops at 10 s, and the copy at 55 s has records up
to 55 s in A and up to 15 s in B. If B ended at 15 s, the undisturbed run reaches 55 s. If B delivered those records until 55 s and has more, it stays at 15 s.
`tests/known_issues/test_equal_histories.py` runs both.
