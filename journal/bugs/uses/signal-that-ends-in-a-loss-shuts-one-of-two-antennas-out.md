# A signal that ends during a loss shuts one of two antennas out

**Found by** a tester (a model). 36bdd967 does not have it.

**How it showed.** Listeners had two antennas, and both heard a transmitter. It stopped while one antenna lost 0.3 s of packets. That antenna kept its clock and its delay, and was zeros for the rest of the night.
The gap's cause was "no holder had packets for that time", with no word of `--remeasure`. The same happened when only the other antenna lost the signal.

**Promise.** A missing fringe counts only if "the other two still do" have one (`docs/clocks.md`).

**Cause.** Read. With one partner, `Sky::compare` gives `Wrong` without that check. `Route::doubts` leaves out a refuted run whose offset is 0, so nothing names it.

**Fix.** With any number of partners, a missing fringe never counts against a steady delay that has stayed the same. A refuted run is reported as doubted.

**Test.** `uses/signal_that_ends_in_a_loss_shuts_one_of_two_antennas_out`.
