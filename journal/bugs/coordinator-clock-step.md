# A coordinator's clock step deleted the savepoints

Found by an independent check, s1-clients 7. The system clock was 8 days ahead for 1 s. The coordinator's clock followed at once and
could only slew back, so the next commit expired every savepoint. The collector would have expired output in the same way.

Fix: both follow a forward step of over 10 minutes only once it has lasted 10 minutes. A suspension is not a step, since the clock now
uses `CLOCK_BOOTTIME`. Open: a clock that stays wrong for longer, or is wrong when the process starts, looks like elapsed time.

Test: `test_clock_ignores_a_large_step_that_is_corrected`. Cost: a large forward correction reaches commit times 10 minutes late.

## Undone

An independent check (retest5 1) showed that this cost loses data. After a slow clock was corrected, as NTP does after a boot, new commits kept the old
time, and retention deleted 200 records that were 22 s old. That fault is more common than a brief step ahead, so commit 8bdab9e is reverted. The next
attempt should store the later of the two clocks as a creation time, and compare expiry with the earlier one.
