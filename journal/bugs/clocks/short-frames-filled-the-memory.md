# Short frames and a long lateness filled a listener's memory

Found by a tester (a model). With frames of 64 samples and `--lateness 2`, one lost packet cost frames every 2 s, all night.

**Cause.** `Held` charged each frame's overhead against room that was meant for samples alone. That was full before a hole fell due, and each drop made the next hole.

**Fix.** A listener's blocks bound its samples, and the overhead has room of its own. A capture's `--memory` still counts both.

**Tests.** `the_shortest_frames_have_room_behind_a_hole`, and `antennas/short_frames_and_a_long_lateness_fill_the_listeners_memory`.
