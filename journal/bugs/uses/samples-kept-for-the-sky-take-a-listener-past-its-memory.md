# The samples that are kept for the sky take a listener past its memory

**Found by** a tester (a model). 36bdd967 does not have it.

**How it showed.** Workers of 64 MiB, with half of it for antennas, got nine antennas of 1 MB/s and `--lateness 2`. With no job and no fault, one was resident with 71 to 78 MiB, where 36bdd967 has under 50.
Workers of 128 MiB with 18 antennas reached 131 MiB, against 77. Their budgets for jobs were as large as before.

**Promise.** A worker's resident size stays under `--memory` (`docs/memory.md`).

**Cause.** Read, and it fits the sizes. Each antenna's `Ring` takes 3.8 MB at this lateness, at any rate from 0.5 MS/s up. Neither `kahn map` nor the worker's budget counts it.

**Fix.** A listener keeps only as many pieces as fit in an eighth of its room for frames, or in 3 MiB. They are still in no budget. Under about 2.5 MS/s, a source must now be brighter.

**Test.** `uses/samples_kept_for_the_sky_take_a_listener_past_its_memory`.
