# The CPU time of a transfer

## Problem

One scale-up of `day-cpu` loaded 558 MiB into a running worker in 78 s, and replacing a lost node of the 40-operator job took
11 to 16 s. A traced copy of `day-cpu` on 8 cores loaded 3.1 GB in 45 s into a worker whose core stayed 31% idle (all measured).
