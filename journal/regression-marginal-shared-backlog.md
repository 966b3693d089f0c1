# A shared backlog that only just fits is out of memory more often (open)

- **Found by:** A new tester (a model), who was given fixes to the core to break.
- **How it showed:** 17 MiB that four branches share was out of memory on 64 MiB in 5 runs of 7, against none of 6 at 665b144.
- **Cause:** Not found. The worker is about 2 MiB larger than it was.
- **Fix and test:** None yet.
