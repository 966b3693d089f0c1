# etcd's memory rose all night

**Found by:** developers (models), in [two long nights](../../measurements/long-nights.md).

**How it showed:** A member went from 63 to 187 MiB, while its database stayed under 2 MB.

**Cause:** etcd 3.4 keeps the last 100,000 writes in memory. A lone member was given 250,000 puts of 1,500 bytes, with its history compacted every 1,920:

| puts | 25,000 | 50,000 | 100,000 | 175,000 | 250,000 |
| --- | --- | --- | --- | --- | --- |
| default, MiB | 113 | 189 | 350 | 373 | 382 |
| `--snapshot-count 10000` | 84 | 88 | 88 | 88 | 88 |

So it was bounded, but took hours to show it.

**Fix:** The documented set-up and `kahn cluster` give etcd `--snapshot-count 10000`.

**Test:** None: it is etcd's behaviour, and the measurement takes minutes.

**Cost:** A member that was away for over about 10,000 writes gets the whole database, which is a few MB.

**Left:** Nobody has yet seen the number of keys level off in a live night.
