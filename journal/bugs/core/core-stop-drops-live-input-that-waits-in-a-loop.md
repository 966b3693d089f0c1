# `stop` dropped live input that waited in a loop

**Found by** an independent tester (a model).

**How it showed.** A stopped job had used 20 of 120 acknowledged tokens, with exit 0. Swapping two names made it 120.

**Cause.** The end of the input is followed through the processes in an order that cut each loop wherever a search from the joins entered it. A join that came before the loop's entry passed at once.

**Fix.** The order comes from a search from the live sources, so a loop is cut where the input comes back. If the input can enter a loop at two places, the loop is followed twice.

**Test.** `core/stop_drops_live_input_that_waits_in_a_loop`. Its trials with two entries run the second lap, but would pass without it.
