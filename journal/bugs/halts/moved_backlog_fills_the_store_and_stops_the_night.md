# A moved backlog fills the store and stops the night

**Found by** a tester (a model).

**How it showed.** A job was cancelled with a backlog of a third of each disk. The store had room for the night, but not for that backlog. The move filled it, the night saved nothing more, and lost samples once the disks were full. In f9eac2f2 holes were enough, and the night was whole.

**Promise.** `docs/live.md`: a stopped job's samples give way, or move to the store, when another job needs the room. The move is to save the night.

**Cause.** Read. Since 14e6b217, `move_backlogs` begins before any hole is due, even if holes would do. It takes no notice of the room in the store, and keeps the objects of a step that has failed.

**Fix.** A backlog that is longer than a hole moves only if holes would not free enough. A store in a directory keeps at least as much free as the backlog takes.

**Cost.** Later samples give way sooner. A bucket does not tell its room, so a backlog that has to move can still fill one.

**Test.** `halts/moved_backlog_fills_the_store_and_stops_the_night`.
