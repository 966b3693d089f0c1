# Asking etcd only for news

**Problem.** The full array's etcd counted 2,900 reads a second, and 20 workers with a password could not start together.

## Reads

The first guess was that 2,900 were calls, which the code could not explain. etcd's count of ranges fits: a transaction had 5.7 of them. `KAHN_LOG=kahn_store::etcd=trace` names each call.

These are steady live nights, with one antenna for each worker at 16,000 samples a second, on four shared cores. Each figure is of one run of 15 s, summed over three members.

| workers, and two spares | transactions a second, before | after | ranges, before | after |
| --- | --- | --- | --- | --- |
| 6 | 44 | 15 | 249 | 64 |
| 12 | 62 | 19 | 346 | 70 |
| 24 | 91 | 28 | 498 | 85 |

Of the 91, 61 were for the array's log: each record cost every worker a look, a new watch and a read. 11 were readers that wait over a second for a block, which only this slow sky has.

| change | gain by itself | ranges a second on 412 workers, reckoned: before | after |
| --- | --- | --- | --- |
| A lasting watch brings the record itself | 10 ranges for each worker and record | 1,100 | 0 |
| A refresh, as for a lease, first asks for one key | 6 ranges become 1 | 1,200 | 200 |
| Neighbouring keys are one range, and a read does not compare the key too | a put's look: 6 become 2 | 430 | 145 |
| the leader and the marks | | 150 | 70 |
| all | | 2,900 | 415 |

A new watch for each wait was not chosen: etcd catches up a watch that starts in the past only every 100 ms. A longer lease would have slowed every stop.
A quiet watch is believed only while its member answers other calls, so a process with silent feeds still asks once a second.

With three antennas for each worker, 24 and 48 workers overloaded the cores. Signs of life and changes of holders then made 1,200 and 1,700 ranges a second, before the change. Those still poll, now for one key each.

## The rest

| mismatch | change | before | after |
| --- | --- | --- | --- |
| Each attempt logged in | one login for each process and member, which outlives calls and clients | 20 workers: 895 logins, and none joined | 60 workers: 63 logins, and all joined in 12 s |
| Silent feeds were polled | the watch. That left 26 calls: each checkpoint also read every lane, to trim it | 24 sources: 368 calls a second | 6 |
| Opening a station's log was a write | a log is made by its first writer | first map of 600 antennas on 103 workers: 7,200 transactions, half of them writes | 3,600, with no write to a station |
| Listings passed every deleted mark | they start 64 marks back, or at the beginning if that one is still there | an acknowledgement after 6,000: 225 ms, from 50 | 78 ms, from 61 |
| An addition to the log's copy scanned all logs | each change puts `heads/NAME`, and only those logs are read | not timed | |
| Any process defragmented | they take turns by an object in the store, since a full etcd takes no lock | not timed | |

The flood on 623 workers did not come back on 103, even before the change. So the repeating of late calls to etcd was left as it is: every limit that was weighed would slow the end of an election.

## The readers' lease

A trace of 12 workers, each the owner of three antennas, showed that an ordinary one asks for nothing but its lease: 19 reads of one key in 40 s. All else was the leader's, the gatherer's and the gap logger's.
On 400 workers the lease is 200 reads a second, and it alone grows with every worker. It now lasts 10 ms for each worker of the largest map so far, if that is over 2 s, which makes 100 a second at any size.
The largest so far, and not the present one, since a reader may hold a lease from before the map shrank.

The price is that on 400 workers a `stop` with a silent antenna waits 4 s for readers, and not 2. Having readers confirm a cut would avoid that, but needs a call to every worker, and the wait for those that don't answer. It was not built.
