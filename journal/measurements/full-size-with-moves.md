# Where the time goes when late seats move

## The questions

In [the replay](../decisions/one-machine-as-a-cluster.md), the first build that moved seats was worse than 68b224c4: its workers fell silent, and the job restarted. But the replay is too gloomy on paced runs even without moves. So:

1. On real machines, do moves help or harm, paced and unpaced, and is a copy better than a plain move?
2. Do paced puts, chosen gatherers and settled holders show at full size?

That needs 202 machines for workers, 16 for MinIO, three for etcd and a client. A live night needs 32 senders too.
