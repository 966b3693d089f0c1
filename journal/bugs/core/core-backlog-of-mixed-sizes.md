# Just under half of the smallest worker did not hold tokens of mixed sizes

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** A backlog of 31.9 MiB of 8-byte tokens, in a stream that also has ten of 16 bytes, was out of memory on 64 MiB.

**Cause:** Such a queue reserves 1.4 times its length, which is the whole budget, and uses 1.0. An overdraft is meant for that. But it left 8 MiB of what is measured to be unused, which is all that so small a worker has.

**Fix:** That margin is a tenth of the budget, up to 8 MiB.

**Test:** `deadlocks/backlog_of_mixed_sizes_does_not_fit_in_half`.

**Cost:** A worker of under 100 MiB comes up to 3.5 MiB nearer to its cap before a job is out of memory.

**Left:** Tokens whose lengths alternate all the time really take up to 1.5 times their weight, so the last MiB of the half does not fit on 64 MiB (reckoned).
