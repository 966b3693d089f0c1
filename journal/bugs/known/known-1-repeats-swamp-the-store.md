# Repeated puts swamped the store for good

Found in the full-size live run, and reproduced by an independent tester (a model).

**How it showed.** 32 workers saved 8 MB/s through a link of 16 MB/s. After five slow seconds each object was put four to six times, and saving ended altogether.

**Cause.** A late put was made again up to five times, and the cap for each process lapsed after 5 s. A late gatherer had all its workers put the same bytes beside it.
A throttled put was sent to every server in turn.
With so many sharing the link, no attempt ended within its limit, and all were begun again.

**Fix.** A process has an allowance of two repeats, from which the fall-back from a gatherer is paid too. It gets one back for ten successes, or at once when a
repeat overtakes its first attempt. With none left, one late call is tried again every 10 s, so that a store which has come back is found.
A throttled call asks one other server at most. A put's limit stretches with the time that puts take, and a size that has not been timed waits at least as long as smaller ones.

A first try refilled at one in five and left the gatherer out. It caught up, but put 1.5 bytes for each that it saved. Now it is 1.1.

**Test.** `a_link_with_room_catches_up_after_a_slow_spell_of_any_length` models the link, with spells of up to 150 s. `a_store_that_is_slow_throughout_soon_gets_each_call_once`
allows three attempts again. `tests/bugs/known/repeated_puts_swamp_the_store.py` runs real workers.

**Cost and limits.** Just after a slow spell, a put that is truly stuck may wait 10 s for its repeat. The full array has not been run again.
