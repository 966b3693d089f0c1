# Many live sources that caught up took a worker past `--memory`

**Found by** an independent tester (a model).

**How it showed.** 150 fed sources with backlogs peaked at 73 MiB on a worker of 64.

**Cause.** All read the journal at once, and a read holds its bytes twice, of which only one copy is reserved.

**Fix.** Eight reads gather their bytes at once, in a whole process. The peak is then 59.5 MiB, as with 60 sources. That limit [now counts bytes](../live/live-many-sources-starve-the-reads.md).

**Test.** `core/many_live_sources_pass_the_cap`.

**Cost.** A worker with many sources catches up more slowly from a distant store. That was not measured.
