# The check of a lone antenna's clock dropped good frames

- **Found by:** An independent tester (a model).
- **How it showed:** Paused listeners lost an antenna's last 0.3 s if it fell silent meanwhile. A good antenna was lost all night beside one that was 1 s ahead and began first. And a pause got 0.6 s of a mistimed antenna saved. All came with [that check](live-14-mistimed-antenna.md), and none was released.
- **Cause:** The clock was judged by its last frame, which had only been read late. The frames of every station were dropped, even those of one that told another time. A backlog ended the doubt.
- **Fix:** The clock is judged by its quickest frames. A station that tells another time is spared. A backlog neither begins nor ends the doubt.
- **Test:** `paused_listener_drops_a_lone_antennas_last_frames.py`, `good_antenna_is_dropped_with_its_mistimed_neighbour.py` and `paused_listener_saves_a_mistimed_lone_antenna.py` in `tests/bugs/holders`.
- **Tried:** Giving the mistimed one no time while its neighbour had one stalled the job, since a holder borrows the time only if it has none at all.
- **Cost:** A lone clock that falls behind by small steps is noticed later.
- **Left:** The mistimed one of two still sets the time if it began first and is within 2 s of the date, so the good one is lost if it is ahead of that one, or behind by more than the lateness. `tests/bugs/holders/mistimed_neighbour_makes_a_good_antenna_late.py` shows the latter, on 665b144 too. A rival that agrees with a checked date should win. Read from the code, not run: the date's check holds for 10 s, so after a longer pause a mistimed backlog can be drafted.
