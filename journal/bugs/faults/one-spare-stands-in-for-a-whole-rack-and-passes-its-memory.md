# One spare stands in for a whole rack, and passes its memory

Found by a tester (a model).

**How it showed.** Three racks of three workers listen to nine antennas of 5 MB/s, and the only spare is in a fourth. All have `--memory 64MiB` and `--antenna-memory 32MiB`, which `map` accepts. No job runs.
One rack dies. The spare alone then holds all nine antennas, and its resident size passes 70 MiB. In another run it so held all 18 antennas of 18 listeners.

**Promise.** "`--memory` bounds the resident size of a worker's whole process" (`docs/memory.md`).

**Cause** (read; the sizes fit). `Holder::choose` sorts stand-ins by failure domain alone, and `Hello` says nothing of a worker's room. Each antenna so picks the same one.
A holder keeps `CACHED` blocks, or 1.2 s, of every antenna that it holds, but `AntennaMap::memory_of` counts only those that it listens to. Nothing bounds the rest.
By reading, that spare's disk and link get a whole rack's load too, and with `--listeners 2` a lone worker in a third domain gets every third copy with no fault.

**Fix.** A holder caches blocks only of the antennas that it hears. A stand-in's are read from its disk. Its disk and link still get the whole rack's load.

**Test.** `faults/one_spare_stands_in_for_a_whole_rack_and_passes_its_memory`.
