# The simulator looked for a dead worker's run under the next one's number

- **Found by:** A fresh seed, about one in 100,000, as "a run is lost for nothing".
- **How it showed:** A worker with no processes lost its power. 0.8 s later, before any leader could know, a move gave it part of the job, and that run was lost.
- **Cause:** The checker, and not the product. It allows the loss of just such a run, but the `failure` event is logged in the run that follows, so that rule never matched.
- **Fix:** It looks for the run before the event's.
- **Test:** The drill `a_spread_onto_an_idle_worker_that_has_just_died_is_recovered`.
- **Later:** An independent checker (a model) saw that this excuse never expired, and held even while a new leader had to adopt the run. It now has the 20 s of any other fault, and the same exception.
