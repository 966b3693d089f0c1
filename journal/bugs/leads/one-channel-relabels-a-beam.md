# Moving one channel's beam relabelled all its channels

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** After `set` of one beamformer, a filterbank file had the new direction, though 63 of its 64 channels had not moved.

**Cause:** `Observation.moves` took any beamformer's change for all of them.

**Fix:** It follows each channel, and a beam has the direction of the most. A refusal was rejected, since `set` is promised for any process.

**Test:** `leads/moving_one_channels_beam_relabels_all_channels`.

**Cost:** No product says which channels look elsewhere; the job's `changes` do.
