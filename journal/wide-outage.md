# The outage of a wide job after a lost node

## Question for many machines

Written before the cluster was started. At 3,000 subtasks and 2.7 GB, the first checkpoint after a destroyed machine took 15.7 s.
One machine cannot run enough workers to show why. A third of that job, traced in every process, should tell whether the
`Deploy`, the workers' plans, their connections or the store's requests take the time, with a spare node and without one.
