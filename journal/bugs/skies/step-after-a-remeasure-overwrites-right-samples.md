# A step after a remeasure overwrites right samples

**Found by** a tester (a model).

**How it showed.** Two seconds after `kahn map --remeasure`, an antenna's clock stepped back by 4 s. A job that was submitted later saved 2 s of the stepped clock's frames, with no event, in place of right ones that had been released.
One stray frame did the same to its own 10 ms. 354aa458 saves the right samples.

**Promise.** A released block "never changes" (`docs/live.md`), and "a later job reads the same bytes". A clock that steps "gives a gap" (`docs/promises.md`).

**Cause.** Read. An `Entry::Accepted` names only positions, so it covers frames that are set aside after it, up to 6 s back. `Array::with_accepted` lays them over whatever was read, and not only over gaps.

**Test.** `skies/step_after_a_remeasure_overwrites_right_samples`.

Open.
