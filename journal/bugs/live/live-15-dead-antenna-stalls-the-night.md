# A dead antenna whose listeners heard no other stalled the night

Found by an independent tester (a model).

- **How it showed:** It gave no byte and no event, and the job never ended.
- **Cause:** Listeners took the time only from their own packets, and without a time no gap is sealed.
- **Fix:** While a job keeps samples, a machine that has heard nothing asks others how far they have released. That counts as the time once it is seen to advance, if no listener of the antenna knows better, and never beyond the machine's date.
- **Test:** `tests/bugs/live/dead_antenna_with_listeners_of_its_own_stalls_the_night.py`.
- **Cost:** Such a machine makes three small calls a second.
