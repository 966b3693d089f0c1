# A listener whose disk fails drops what only it hears

**Found by** a tester (a model).

**How it showed.** The disks of two of an antenna's three listeners began to give I/O errors, and two other workers were free to hold its samples. Five seconds later the third listener missed 0.5 s, which the two heard.
That stretch was saved as zeros, with a `gap` event that names the disks. A disk that only hangs cost nothing. With `--listeners 2`, one disk that refused writes did the same in random runs.

**Promise.** "Antennas that send to three workers lose no frame that a listener heard, when ... two lose their disks at once" (`docs/promises.md`). `docs/live.md` lets only a full disk drop what it hears.

**Cause.** `Holder::write` in `crates/journal/src/holder/space.rs` forgets a draft as soon as its write fails, though the owner would fetch it within the lateness.
The listener still answers, so no gap waits for it. It stays in the map, and gives no cover for the rest of the night.

**Test.** `inputs/listener_whose_disk_fails_drops_what_only_it_hears`.

**Fix.** The newest drafts of a failed batch stay in memory, where owners can fetch them, and go into the next batch. They may take half of the room for drafts that wait for the disk.

**Left.** They die with that worker, and older ones are dropped if the owner is held up for longer than they last.

**Cost** (by reading, not timed). While the disk fails, those drafts take up to half of the memory for drafts that wait.
