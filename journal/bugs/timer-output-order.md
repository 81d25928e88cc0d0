# A timer's output was committed before earlier output of its key

- **Found by:** an independent check, eventtime N12.
- **Symptom:** An operator with timers got window results and a stream, and its increasing versions were committed as 22, 21.
- **Cause:** The watermark fires timers after the epoch's records, but their output sorted by time among the output for window results.
- **Fix:** Output of a timer that would precede its key's last output of the epoch takes that position and the next emission rank.
- **Test:** `test_timer_output_follows_the_earlier_output_of_its_key` in `tests/engine/worker/test_total_order.py`.
- **Cost:** One more sort in the epochs where the two kinds of output overlap.
