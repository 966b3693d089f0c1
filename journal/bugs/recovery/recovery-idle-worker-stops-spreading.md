# Losing an idle worker turned a later spread into `out_of_memory`

**Found by** an independent tester (a model), on five like workers of which the job used one.

**Cause.** The run's layout kept the lost worker, and a move is only made to a layout whose workers are all up. Undoing a harmful move failed in the same way.

**Fix.** Before a layout is judged or planned, a spare takes the place of each idle worker that has gone, or else the place is dropped.

**Test.** `tests/bugs/recovery/idle_worker_loss_stops_spreading.py`.
