# A stall on a chain of hundreds of waits was reported late

**Found by:** the simulator, in seeds 97509920 and 97812192 of df82f81.

**How it showed:** "A sink waits in silence": no `stall` event 6 s after its chain had stopped.

**Cause:** Traced on that commit. In 97812192 an inquiry took 0.75 s to go along 352 waits and back, so the sink looked every
1.25 s. One answer said that the end had been still for 4.0 s, under the 4.4 that count. The next said 5.3, and the trace for the
event's chain then needed another lap. In 97509920 the neighbours of the silent sink reported 4.3 s, and its own round was a lap later.

**Fix:** A sink measures its lap, and suspects a stall two and a half laps sooner, by 2.4 s at most. A chain that is known early is
kept until the sink has waited its 5 s.

**Test:** The drill `a_stall_is_reported_in_time_though_a_lap_of_its_chain_takes_seconds`. Without the fix 6 of 10 seeds fail on
550 stages. With it none of 10 did, on each of 300, 400, 550 and 1,000.

**Cost:** On such a chain, a sink that has waited 5 s can be called stalled when its chain has been still for only 2 s.
