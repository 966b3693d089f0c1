# The store and the log

All figures are from one shared 32-core AMD EPYC virtual machine with one ext4 disk, mostly from single runs.
Nothing was measured between machines. [Later changes](store-calls.md) replaced the fixed delays, and the HEAD and spare keys for output.

## Trimming without letting a paused writer in

An append is "create record N if it is absent". Trimming makes N absent again, so a leader that slept through
a compaction could win an index for the second time.

| option | verdict |
| --- | --- |
| keep a tombstone for each record | space grows all night |
| lock the directory | a paused holder stops everybody, which is the very case to survive |
| check the trim point before creating | the pause can fall between the check and the create |
| **check it afterwards** (directory) | a snapshot is durable before anything under it is deleted, so whoever sees a ghost record also sees the snapshot that disowns it |
| **compare and swap a `last` counter** (etcd) | one transaction, and it refuses gaps too |

The first three were rejected by argument, not built. The price of the fourth is that an append which won,
and was trimmed before its check, says false. The caller has to read the snapshot then anyway.

A file's name is visible before its directory is synced, so a reader syncs the directory before it returns
any record. An empty read syncs nothing. Five simulated power cuts (ext4 on a loop device, shut down without
flushing, during puts, appends and compactions) lost none of 1,989 acknowledged records or their objects.

In etcd only `init` makes the counters. Creating them on demand would have made a wiped etcd look like a new log.

## Talking to etcd

The `etcd-client` crate needs protoc, and the JSON gateway adds base64 and a second hop inside the server.
Unary gRPC is a five-byte prefix over the HTTP client that S3 needs anyway, so the messages are declared by
hand with prost. The other two were not built. TLS, client certificates, passwords and expired tokens were
checked against etcd 3.4.16 in a one-off run, and are not in the test suite.

With 20 KB records and a compaction every 500, the database measured 11 MB after 60, 124 and 189 MB of appends.

## Failing over

A short timeout makes a dead server cheap, but under overload it cancels every call just before it would have
finished. So a late call is not cancelled: another server is asked as well, and the first answer wins. Every
call is idempotent, which makes that safe.

The first version (c548d5b) asked each server once, and I expected an election to cost a second or two. But
followers forward a write to the dead leader and then just wait, so all three copies were swallowed. A waiting
call now asks another member every 0.5 s until it gives up.

| longest append when etcd's leader is paused or killed | runs |
| --- | --- |
| each member asked once | 5.05, 5.05, 1.02, 5.05 s |
| members asked in turn | 1.51, 1.50, 1.51, 1.47, 1.51 s |

With four MinIO nodes and three etcd members in network namespaces, cutting one node off made the longest 1 MB
put 3.5 and 4.1 s, and the longest append 0.5 and 1.5 s, in two runs. Killing a MinIO node made it 69 ms. No
call failed.

## Speed

`cargo run --release -p kahn-store --example store_speed STORE [ETCD]`, on one client thread. Gets come from
the page cache, and this virtual disk syncs faster than most real ones.

| | directory | one MinIO, three etcd, on loopback | four MinIO on `dirsync` loop devices, three etcd |
| --- | --- | --- | --- |
| 1 KB append, p50 / p99 | 0.7 / 8.2 ms | 1.4 / 11 ms | 1.3 / 2.9 ms |
| empty read, p50 | 31 µs | 0.72 ms | 0.63 ms |
| 8 MiB puts, eight at once | 3,080 MB/s | 1,014 MB/s | 340 MB/s |
| 8 MiB gets, eight at once | 19,400 MB/s | 1,950 MB/s | 1,170 MB/s |
| the client's resident memory, before the puts | 6.4 MB | 9.4 MB | 9.4 MB |

1,000 processes raced to open one new directory in 0.4 s, and all got the same cluster.

S3 payloads are unsigned, since object_store would hash them on the runtime's thread. Callers keep their
objects' checksums in the log.

## A repeated put lost saved output

"Safe to retry" was wrong. The history check, on four MinIO nodes with power cuts, found three objects gone that the log
named: saved output and acknowledged input. A put had been asked of a second server while the first was stuck; one attempt was
acknowledged and the other cut short. With MinIO alone and healthy, putting a key and then cutting short a second put of it
lost 37 of 500 objects. With `If-None-Match: *` on both, it lost none of 500.

The first fix (521fe70) made every put conditional, and took "already exists" for success once a `HEAD` showed the object
whole. That was wrong too. A put that failed when MinIO was killed left its object on two of four disks, readable but with no
redundancy; the retry called it durable, and one wiped disk lost it. A failed put's key also stayed locked, and `feed`,
retrying that name, acknowledged nothing for up to 106 s.

Now only an acknowledgement counts (a2a476b), and a later attempt goes to a spare key that reads find by listing. Naming the
winner in the log would need no listing, but checkpoint manifests name their own objects. With the seed that had lost output,
and another, 46 faults lost nothing and the longest pause after a repair was under 3 s; but in one run MinIO then hung on reads
after its third wiped disk, and two jobs never resumed. That was not explained.

A review then found three more ways to a used key, none of them seen to lose data: a caller's retry, the HTTP client's own
single retry, and a spool's mender, which also took "the store shows it" for "the store keeps it". Now the client never
retries, a process remembers the names that it has tried without an acknowledgement, and a put that another process may have
made goes straight to a spare. Giving every attempt a random key would need no memory, but a listing for every read.

The same review found that a restarting MinIO's "no such key" for the descriptor would let `kahn init` make a second cluster
over the first. Waiting 20 s, as reads of known objects do, would make every first `init` and every mistyped store that slow. A
denial now counts only from a server that has just stored a trial object and shown it, which costs three calls.

## What a reading against the servers' behaviour found

None of these had been seen in a run.

- With the HTTP client's retries off, nothing backed off: callers came back every 200 ms, each time to every server. The pause
  is now in `Endpoints`, after a call that all servers failed, so that no caller can forget it. Putting it in the callers
  would have meant three copies, one of them in the simulated core.
- S3 says `RequestTimeTooSkewed` with a 403. Every 403 was final, and so was `NoSuchBucket`, and a final error ends a capture
  with all that it holds. Both may pass now, except for a bucket that is missing when the store is opened.
- An append that etcd failed was repeated whole, so a large record's key was put again after all.
- The 20 s of doubting a denial ran from the start of the read, which a wait for the server could use up. It also delayed every
  read of a checkpoint that was on spools, since the bucket was asked first.

## Locks that outlive a MinIO server

A job stood still for 85 s on one committed object, after a MinIO server fell silent. MinIO answers a put before it has unlocked
the key, and a dead server's locks last one to two minutes. That is probably what the unexplained hang above was too. A put now
counts only after a `HEAD` on the same server, which needs the lock to be free; if that hangs, the bytes go to a spare key.

Healing a wiped disk takes locks too. With curl alone, a power cut during a heal blocked 3 of 1,500 objects for up to 85 s. No
client can avoid those but by keeping everything twice, which would double the load on the store for a rare double fault. So
`cat` and `export` wait 150 s for an object that the log names, and a job that needs one pauses.

A healing MinIO also said "no such key" of an intact object for about 40 s, and `cat` believed it after 20. A denial of an object that the
log names now has to last two minutes. The price is that a real loss on S3 takes as long to report.

MinIO's source has no way round the locks for a client: every read takes one, and the two minutes are constants. Its admin
interface can force a lock open, but that needs an administrator's keys on every worker, and was not tried.

## After all MinIO servers restart

Every job once stood still for 17 s after the whole store was restarted. I suspected kahn's back-off, or its staying with one server.
So four servers in network namespaces were killed and restarted, with no kahn, and `curl` put to each four times a second.

A server starts as soon as it sees two of the four drives, but needs three to write. It looks for the rest once within a second,
and then every 15 s, which no setting changes. Its links to its peers are retried every 1 to 2 s, so the first look often misses.
In most restarts some servers refuse writes for 15 to 17 s while others take them.

| servers start | restarts | in which all four refused, for 15.7 to 16.9 s |
| --- | --- | --- |
| together | 300 | 9 |
| 2 s apart | 150 | 0 |
| 2 s apart, in another order | 100 | 1 |

Which of two servers dials the other depends on a hash of their addresses, so no order is safe everywhere, and the deployment page
prescribes none. In 25 restarts of etcd and MinIO under a live job, new input was saved 0.7 to 2.7 s after the first put that any
server took from `curl`. That includes two in which only one server took any.

## Greeting a server

dc077d9 passed over a server that had never answered after 0.3 s, but only for calls of up to 1 MiB, since a large put may rightly
take longer. A new feeder's first put is often large. And a command forgot what it had learnt between reading the descriptor and
opening the store. Now any call first greets a server that has not answered lately, with an unsigned `HEAD /`, and goes to another
after 0.3 s. No bytes are sent twice, and the plain key is not used up.

| seconds, with one of four MinIO machines gone: median (worst), of 11 to 15 | f7e6282 | with greetings |
| --- | --- | --- |
| a new `feed` of 2 MiB | 2.11 (2.27) | 0.48 (0.75) |
| the same, with an etcd member gone too | 0.57 (2.15) | 0.53 (0.97) |
| a new `feed` of 8 KiB | 0.25 (0.91) | 0.34 (0.61) |
| `cat` | 0.41 (0.73) | 0.41 (0.76) |

Those ran side by side in namespaces, on a busy machine, when the greeting was still a `HEAD` of the descriptor. That was wrong for the
moment of the loss: MinIO's survivors then answer no read for 3 to 4.6 s, even from `curl`, so live servers were passed over too.
A `status` that began just then took 6 to 7 s with either build.

## Removing a job

`kahn rm` sent a delete for each object, and a listing for its spare keys. On four servers with `dirsync` the deletes are the cost:

| 3,000 small objects, on a busy machine | seconds |
| --- | --- |
| a delete each, 32 at once, by `curl` | 19.6 |
| a listing each | 2.9 |
| S3's bulk delete, 250 to a request | 15.7 |
| `kahn rm` at f7e6282 | 21.2 |
| **`kahn rm` with one delete of the folder**, which MinIO takes with `x-minio-force-delete` | 0.1 |

Other servers ignore that header, and find no such key. Whatever a listing then still shows is deleted key by key.
