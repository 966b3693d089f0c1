# A hung disk is chosen again, and stops the night

Found by a tester (a model).

**How it showed.** One listener's file system is frozen, and its worker stays up. The other two listeners hear every frame, and there are two spares.
The worker is replaced, comes back after 2, 4 and 8 s, and stalls its antennas for 3 s each time. At one of these changes some antennas stop, and stay so until the disk answers: 60 s, in the longest look.
The job stays `running`, and its first stalls say that the source "has sent no whole token". With quick disks, 4 of 12 antennas had stopped after 25 s. A job that stands still frees no samples, so the other disks fill.

**Promise.** "A holder dies, is silent for 1 to 2 s, or stays slow: another worker of the map takes its place" (`docs/live.md`). "A slow one comes back once its disk is quick again" (`crates/journal/src/holder/mod.rs`).

**Cause.** The logs repeat "nothing of station 8 is released: X doesn't answer". The rest was read.

- `write_time` and `failed_at` change only when a write returns. So a holder whose write hangs passes `await_health`, and says `is_fit` in its `Hello`.
- `Holder::change` fences the epoch, and `choose` takes that listener. If a block is sealed but not known as released, `hand_on` must have it synced there, which runs out after 3 s.
- The epoch is now fenced, so every further try has `Ending::Elsewhere` and no suspect. It chooses the same disk, for the same tail.

By reading, so does any change while a listener's syncs take over 3 s.

**Fix.** A write that is under way counts in `write_time`. `Hello` says that a disk is slow, and `choose` puts it last. One slow write at the moment of a change can so cost a listener its place for some seconds.

**Test.** `faults/hung_disk_is_chosen_again_and_stops_the_night`.
