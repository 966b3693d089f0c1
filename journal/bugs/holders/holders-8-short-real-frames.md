# Real-valued frames under 1,000 samples became zeros

Found by an independent tester (a model). The job finished, and its `gap` events said that no packets had come.

**Cause.** They were refused for the noise that converting each by itself adds, and a refused packet was counted for no station.

**Fix.** They are taken from 128 real samples on, which is the limit of 64 complex ones. A `gap` event names why a station's packets were refused.

**Test.** `short_real_frames_are_kept` in `crates/ingest/src/packets/frame.rs`.

**Cost.** The noise is still about one sample's power for each frame, so under 1% at the shortest.
