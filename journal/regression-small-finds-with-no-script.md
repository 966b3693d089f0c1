# Three finds that have no script yet

- **Found by:** A new tester (a model), who was given fixes to the core to break.
- **How they showed:** `observe --reference --changes` exits 1 for an upgraded night, since `gain_solver` "has no settings". `observe --submit --mend` exits 2 for a night of df82f81, since `weight_mask_0` "has no input `2`".
  And 17 MiB that four branches share was out of memory on 64 MiB in 5 runs of 7, against none of 6 at 665b144.
- **Cause:** Not looked for. The worker is about 2 MiB larger than it was.
- **Fix and test:** None yet.
