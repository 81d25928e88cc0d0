# One backlog counted as an undone scale-down

**Found by** a run of six real jobs through a day curve. It was a regression of [the hold after an undone scale-down](undone-scale-downs.md).

**Symptom.** The run took 11,200 node seconds, against 8,500 with 0.4. The flush after a stall of 20 s was drained within 13 s,
but 16 nodes instead of 6 stayed for 2 to 3 minutes. At constant traffic they would have stayed for 12.

**Cause.** A replay of the recorded metrics showed it. Four jobs had followed the falling curve less than a minute earlier, and any scale-up
for a backlog counted as proof that the last scale-down had failed.

**Fix.** Only a backlog that recurs is such proof (`backlog_history.py`), or a steady load that needs the subtasks at an unchanged rate.
The backlog of a job's start counts only if the next follows within a minute.

**Test.** `test_single_stall_does_not_undo_a_scale_down`.

**Cost.** A producer whose batches are over a minute apart can cause one more pair of rescales before the hold begins.
