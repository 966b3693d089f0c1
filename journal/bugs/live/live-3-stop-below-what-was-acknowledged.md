# `stop` with the workers off threw the backlog away

Found by an independent tester (a model).

- **How it showed:** A night with 20 s durable finished with 5 s. `status` showed the smaller number too, and `export --input` wrote empty files.
- **Cause:** With no answer from the holders, the checkpoint's offset stood for the stream's length, and `stop` recorded that.
- **Fix:** A length is known only if the owner of the station's last epoch answers. `stop` now records the request first, and then the lengths that are known. The leader asks for the others, and chooses no position until it has all. That order also closes a race with a feeder's acknowledgement. `status` says unknown, and `export --input` refuses.
- **Test:** `tests/bugs/live/stop_with_holders_down_drops_released_samples.py`; `a_stop_with_no_holder_up_keeps_what_was_released`; the simulator's client now dies between its two records at times.
- **Cost:** Such a night ends where its antennas are when the workers are back, with the time between as a gap.
