# An antenna that sampled faster than the map said was saved as good data

- **Found by:** An independent tester (a model).
- **How it showed:** With headers that state no rate, and 1.28 times the samples, 22% of the frames were dropped and the rest were saved at wrong times, with no event.
- **Cause:** A frame whose number was too high was dropped by itself, though it shows that its neighbours' numbers mean other times too.
- **Fix:** Two such frames from one sender within 2.5 s have all of its frames refused until that stops, with an event. Workers and captures share the rule.
- **Test:** `tests/bugs/live/faster_antenna_is_saved_as_good_data.py`, and `crates/ingest/src/packets/overruns.rs`.
- **Cost, and what is left:** The first second that a listener hears can still be taken. A slower antenna looks like one that loses the end of each second, which is reported as gaps.
