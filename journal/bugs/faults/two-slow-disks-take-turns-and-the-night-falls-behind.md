# Two slow disks are never both replaced, and the night falls behind

Found by a tester (a model).

**How it showed.** The disks of two of an antenna's listeners take 1.2 s to sync. The third listener is sound, and so are two spares.
The night runs at a third of real time for as long as that lasts. In the longest run it was 122 s behind after 170 s. First the sound listener is replaced, again and again, and later the two slow ones take turns.
One such disk costs 2 s in all.

**Promise.** "A holder dies, is silent for 1 to 2 s, or stays slow: another worker of the map takes its place" (`docs/live.md`).

**Cause.** The epochs are in the workers' logs. The rest was read.

- `Owner::judge_speeds` blames a holder only if it is three times as slow as *both* others.
- The followers' trial in `Holder::watch` then blames the owner, whichever disk is slow.
- `Holder::choose` knows one suspect, and otherwise takes listeners first. `Hello` does not say that a disk is slow. So a change that leaves one slow disk out brings the other back.

**Fix.** `choose` puts slow disks last, and a slow holder is replaced if any other is three times as quick. The drill is `two_slow_disks_are_both_replaced`.

**Test.** `faults/two_slow_disks_take_turns_and_the_night_falls_behind`.
