# The check of a lone antenna's clock dropped good frames

- **Found by:** An independent tester (a model).
- **How it showed:** Paused listeners lost an antenna's last 0.3 s if it fell silent meanwhile. A good antenna was lost all night beside one that was 1 s ahead and began first. And a pause got 0.6 s of a mistimed antenna saved. All came with [that check](live-14-mistimed-antenna.md), and none was released.
- **Cause:** The clock was judged by its last frame, which had only been read late. The frames of every station were dropped, even those of one that told another time. A backlog ended the doubt.
- **Fix:** The clock is judged by its quickest frames. A station that tells another time is spared. A backlog neither begins nor ends the doubt.
- **Test:** `paused_listener_drops_a_lone_antennas_last_frames.py`, `good_antenna_is_dropped_with_its_mistimed_neighbour.py` and `paused_listener_saves_a_mistimed_lone_antenna.py` in `tests/bugs/holders`.
- **Tried:** Giving the mistimed one no time while its neighbour had one stalled the job, since a holder borrows the time only if it has none at all.
- **Cost:** A lone clock that falls behind by small steps is noticed later.
- **Left:** Read from the code, not run: the date's check holds for 10 s, so after a longer pause a mistimed backlog can be drafted.

## The mistimed one still set the time

- **How it showed:** If it began first and was within 2 s of the date, its good neighbour was lost: as ahead, or as later than the lateness. So it was on 665b144.
- **Cause:** Between two antennas the date decided only beyond 2 s, even once other listeners' antennas had confirmed it.
- **Fix:** While the date is confirmed, an antenna that fits it takes over at once from a lone one that does not, whose waiting frames are dropped. The wrong time no longer closes the blocks of stations that have yet to be heard.
- **Test:** `tests/bugs/holders/mistimed_neighbour_makes_a_good_antenna_late.py`.
