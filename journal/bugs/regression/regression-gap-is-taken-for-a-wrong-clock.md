# A gap was taken for the start of a wrong clock that came later

**Found by** an independent tester (a model), who was given [the fix before](../science/science-lost-frame-hides-a-wrong-clock.md) to break.

**How it showed.** A VDIF file lost 30 frames, and 470 frames later its clock was 20 off for a while. The 470 good frames were left out. A slow clock's run was also played at its wrong time.

**Cause.** The search for a fast clock's end followed later steps forward, so it took a later run's return for its own. And since half the size would do, a slow run's start passed for that end too.

**Fix.** The times must come back from where the gap left them, and likewise after a step back. A step back that is smaller than the gap is not its end if a later step forward fits it better.

**Test.** `a_gap_is_not_taken_for_an_end_of_a_wrong_clock_elsewhere`, `science/earlier_gap_is_taken_for_a_wrong_clock`.

**Cost.** One more search of headers for a step back that fits a gap only roughly.

**Limits.** [A later fix](../science/science-later-gap-hides-a-fast-clock.md) replaced this search. A gap and then a lasting step back, of at least half its size, are read as a fast clock that lost frames
(`science/gap_and_lasting_step_back_pass_for_a_fast_clock`, expected to fail).
