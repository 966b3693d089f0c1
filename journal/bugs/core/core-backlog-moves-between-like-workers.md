# A backlog was moved to and fro between like workers

- **Found by:** The simulator, in seed 6538380 of 1020fc00.
- **How it showed:** A job did not end in 650 s. It was moved six times for "the room of a larger worker", though all were alike, and replayed for over a minute each time. The limit of eight moves would have ended that.
- **Cause:** A spare's free memory and disk were compared with the backlog of one cycle. A fork's branches had many cycles, so an empty like worker passed for a larger one.
- **Fix:** A spare with no more memory and no more disk is not taken, unless the present worker has other jobs too.
- **Test:** The drill `a_backlog_is_not_moved_to_a_spare_that_is_just_as_small`, which had eight moves.
