# Puts follow the store's progress

**Problem.** A tester (a model) took MinIO away from a night of six antennas for 15 s. Though the store took three times the night's rate, no beam was saved for
over a minute, and healthy workers were rolled back. A proxy's list of puts showed backlogs put as single objects of over 20 MB, five copies of one object at once,
a dead run's puts still being repeated, and tries as large as the objects.

## What was chosen

1. **A window for each run** (`worker/window.rs`): the bytes that the store takes in a second, cut into four objects, oldest first. Output and checkpoint pieces take turns.
2. **Limits count from a put's last motion** (`store/src/motion.rs`), which the kernel knows: the older of its last data sent and its last acknowledgement. A gatherer passes that on.
3. **A dropped put resets its connection,** and a dead run drops its puts. A directory's write cannot be stopped, so it keeps its memory until it ends.
4. **A failing put blames its worker's path** only if it has waited through 16 s of unbroken answers, and the store answers again after the failure.

## Measurements

That night, 15 s of outage, one run each, on a lightly optimised build and a busy machine. "Useful" is the share of put bytes that were an object's one answered copy.

| design | store's rate, to the need | first beam after | useful |
| --- | --- | --- | --- |
| window alone (short of CPU) | 2.3; 1.5 | 0 s; 1.4 s | 73%; 67% |
| with motion | 2.1; 1.5; 1.5 behind a router's queue | 0.4 s; 8.4 s; 1.3 s | 96%; 97%; not measured |
| as chosen | 1.7 | 0.6 s | 97% |

On `known/short_outage_swamps_a_store_with_room`, d23b0ef saved next to nothing in 60 s. Now no sink stands still for much over 3 s, and about 97% of all bytes sent are saved.

Ten minutes without S3 were tried three times on three antennas: on d23b0ef with output that fitted in memory, and twice with output that did not, with MinIO killed and cut off.
None had a gap or a failure. `kahn watch` counted the disks' time down throughout. `kahn status` failed, since etcd's address and the cluster's key are in the bucket.

## What failed

- **The window alone.** I guessed that small objects would make repeats by time harmless. They still wasted a quarter to a third of the link.
- **A window that only late puts narrow.** It stayed at over 16 MB on a link of 2 MB/s, since small puts were on time. A checkpoint of 15 MB then went out as the outage
  began, and that is the 8.4 s. Now any flight of 256 KiB corrects it.
- **A target of 1 s plus two round trips, measured by any put in the narrowest window.** Workers took each other's queues for the store's distance, and sinks stood still for 2.3 to 3.9 s.
- **Counting a failure after 3 s of answers.** A worker counts as served for 3 s into an outage, so the outage's first failures passed. On a store with a quarter of the needed rate, that rolled the job back.
- **One queue for output and pieces.** In the history check on four MinIO servers, on an overloaded machine, each put took seconds. A new run's checkpoint went in several
  small objects, one at a time, and a sink stood still for 19 s. Now output passes pieces, and always has room for one object, and a part of up to 1 MiB is not cut.
- **One item for a sink's unsaved output in a light checkpoint.** The next run put it as one object, of 4.5 MB on a link of 0.4 MB/s.

Not built, on reckoning alone: watching the HTTP body being read, since the socket takes up to 4 MB at once; and a fixed window of four objects of 1 MiB, which five workers need 11 s to pass through 1.8 MB/s.

## Costs

- `reqwest` hides its sockets, so S3 now uses `hyper`'s client directly.
- A proxy that buffers whole puts hides their motion. The allowance of repeats and the stretching limit stay for that. Behind one, `known/repeated_puts_swamp_the_store` puts 1.2 bytes for each saved while it catches up.
- A worker whose path resets only large puts is moved off about 20 s later than before.
- If a store's answers suddenly take seconds, the window must narrow fully before it learns that. In the unit test's model, one worker alone then uses about half of a link whose answers take 3 s.
- The full array has not been run again, and no benchmark has.
