# A capture gives up what its peer has yet to hear

**Found by** a tester (a model).

**How it showed.** Two antennas sent to two captures, which reached each other throughout. The routes to the second took a steady 0.5 s longer. Then one antenna's route to the first failed.
That antenna was zeros for the rest of the night, though the second capture heard every frame, and both exited 0. With routes that differ by 0.1 s nothing was lost.

**Promise.** "Each capture gets the packets that it missed from the other" (`docs/live.md`). A packet may be `--lateness` behind its neighbours, and at the second capture none was behind at all.

**Cause.** Read. `Answer::final_to` in `crates/ingest/src/capture/peer.rs` allows for the peer's unread and unjudged frames, but not for how far the peer's own time has come.
So the first capture takes "I have none yet" for "I never will", and commits each gap just before its frames arrive. The second never holds a frame beyond the journal, so it never relieves the first.

**Test.** `inputs/capture_gives_up_what_its_peer_has_yet_to_hear`.

**Fix.** The answer says how far frames are overdue by the peer's own time, and no gap goes beyond that. A peer that is over 3 s behind is not waited for further.

**Cost.** A gap is committed as much later as the peer's route is longer, or by 2 s if the peer hears nothing.
