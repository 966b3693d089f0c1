# A long run of junk was scanned in one firing

**Found by** a review of the known limits (by a model).

**How it showed.** By reading: hours of fill pattern held up a worker's thread and its checkpoints.

**Cause.** Junk has no times, so the reader went on to the next frame, however far.

**Fix.** It stops 4 MiB beyond the frames that are wanted, if frames at doubling distances show that the junk has taken the place of others.

**Test.** `a_long_run_of_junk_is_searched_only_as_its_time_is_played`.

**Junk between frames that follow each other** must be searched before the block can be played. A firing now searches 4 MiB more of it, and writes nothing if that finds no frame. How far it got is kept
outside the state, since it changes no sample, so a restored process searches that run again. `long_junk_between_two_frames_takes_many_firings` shows it.
