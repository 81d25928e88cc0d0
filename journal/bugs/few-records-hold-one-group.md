# A nearly idle stage delayed another's first scale-up

- **Found by:** an independent check, r3h 1; a regression of the wait for a group's first records.
- **Symptom:** A saturated stage got its subtasks after 38 s instead of 12 s.
- **Cause:** A group with few records made the whole job count as unmeasured, although only that bottleneck kept them few.
- **Fix:** Such a group keeps its size, and the others are scaled.
- **Test:** `test_stage_with_few_records_does_not_delay_the_scale_up_of_a_bottleneck`
- **Cost:** That group needs a second rescale.
