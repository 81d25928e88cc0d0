# The critical path of a wide job on uneven machines

## Questions for many machines

1. On one machine, the chain of waits under a backlog is almost only work that queues at single overloaded workers, for 3 to 7 s each. Is that also true with real steal time and
   a tunnel, or do reads of lent values dominate there? And how does speed vary within a second? A tenth of the largest job answers both, with every epoch traced.
2. The limit on cold state kept the planner from relieving workers with large values. Without it, what do the reads cost a slow lender, and does the tenth keep up? A model's answer
   depends on that cost more than on any rule of the planner.
3. With deferred shifts, and with the default policy sizing each group by its measured cost: does the tenth stay within 5 s on at most 97 machines, and what do its rescales cost?
4. Can one coordinator drive the full width, 3,500 workers on 176 machines, with shifts? A hundredth of the state answers that without the 79 store machines.
5. Does a scale-up whose added subtasks borrow and keep their key groups leave the tenth fresh? And beside it, on machines of their own: do 4,000 jobs stay fresh with reserved cores and measured memory?
