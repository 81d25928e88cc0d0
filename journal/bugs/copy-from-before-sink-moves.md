# An old copy at a new address silently lacked rows

- **Found by:** a review of `restore-after-sink-moves.md`.
- **Symptom:** A sink moved from A to B, back to A, and then to a copy of A from before the first move. The copy got none of A's later rows.
- **Cause:** Only cursors of the previous destination's latest period showed a copy.
- **Fix:** A cursor of any of its periods does.
- **Test:** `test_copy_from_before_the_moves_is_completed_at_another_address`.
- **Cost:** None known.
