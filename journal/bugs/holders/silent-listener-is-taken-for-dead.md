# A listener that was cut off, or paused for a minute, was taken for dead

Found by a tester (a model), at 36bdd967.

- **How it showed:** The frames that it alone had heard were zeros, though it came back with them and the disks were nearly empty.
- **Cause:** After 4 s with no sign it was done without. A paused one's only sign was that its port took connections, and the probes filled that queue.
- **Fix:** [Only proof ends the wait](../../decisions/waiting-for-a-listener.md). An [earlier entry](holders-absent-listener.md) held that no fix was possible, since it put time before samples.
- **Tests:** `what_only_a_listener_that_shows_no_life_has_heard_waits_for_it`; `known/cut_off_listener_loses_what_only_it_heard`, `antennas/own_probes_make_a_paused_listener_look_dead`.
- **Cost:** A machine that is off holds a job up at the first frame that the others lack, until `give-up` or the disks' deadline.
