# A few keys were sized as if they were divisible

**Found by** an independent check, scaling 3.

**Symptom.** Four keys of 0.54 slots each caused the sizes 4, 3, 5, 3, 5, ... at constant traffic.

**Cause.** Skew was only measured, and four subtasks have none. So three seemed to be enough, although one of them then has two keys.

**Fix.** Workers report how many key groups take at least 0.2 slots, and their load. A size is sufficient only if the subtask with the
most of them keeps up.

**Tests.** `test_keys_of_over_half_a_slot_get_a_subtask_each`, `test_only_key_groups_with_several_records_count_as_large`.

**Cost.** Two more numbers in an operator's metrics. A group with under five key groups per subtask can get more subtasks.
