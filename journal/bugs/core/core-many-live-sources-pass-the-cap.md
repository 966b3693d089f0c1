# Many live sources that caught up took a worker past `--memory`

**Found by** an independent tester (a model).

**How it showed.** 150 fed sources with backlogs peaked at 73 MiB on a worker of 64.

**Cause.** All read the journal at once, and a read holds its bytes twice, of which only one copy is reserved.

**Fix.** Eight reads gather their bytes at once, in a whole process. The peak is then 59.5 MiB, as with 60 sources. That limit [now counts bytes](../live/live-many-sources-starve-the-reads.md).

**Test.** `core/many_live_sources_pass_the_cap`.

**Cost.** A worker with many sources catches up more slowly from a distant store. That was not measured.

**A second copy.** The peak later came to between 60 and 67 MiB, over the cap in two runs of eight. Short tokens are copied from a read's batch into the queue, and a read asked for all of the queue's room. It now asks for half, so both copies fit in what is reserved, and 16 runs peak at 59.7 to 61.4 MiB. Such a source makes up to twice as many reads while it catches up.
