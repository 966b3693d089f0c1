# Checks that were weakened before 36bdd967

**Found by** a model, which read the history from d23b0ef to 36bdd967, and numbered 40 changes. Another model, which had written none of them, put these back or judged them.
L1 to L6, L10, L11, L14 and L16 are about antennas, gains and upgrades, and are with those bugs. L26 was asked for.
Real runs were on four cores of a machine whose load was 50 to 130.

## Put back

| | what was weakened | now |
| --- | --- | --- |
| L7 | a key's part was assumed to be chosen in the router | The assumption is gone, and [such a mend asks](../known/mend-of-an-earlier-hash.md). So does [one behind a fork](../changes/changes-keys-moved-behind-a-fork.md) |
| L13 | even placement was tested with packets of six | The test uses the default packets again, on 400, 500 and 600 machines, and demands the 15%. It needs no expected failure |
| L17 | drains had no spare, so the run never went on | `recovery/freeing_export_after_a_spare_takes_over` has spares, beside the form with none. It passed 20 runs of 20 |
| L21 | a rack was lost with `--no-balancing` | The default. A `move` event shows whom a move has set back, and a `recovery` must name its spares. It passed 20 of 20 |
| L22 | a leader's own keeper was not checked | The simulator asks each worker for its keeper, so that excuse is gone. [The other three](#the-simulators-excuses) stay |
| L25 | samples were freed within 12 kills | Within 8. The longer integration stays, since it is stricter. It passed 20 of 20 |

## Open bugs

The strict form fails, and is an expected failure with a certain trigger. The kinder form stays beside it until the bug is fixed.

| | bug | expected failure | kinder form |
| --- | --- | --- | --- |
| L8 | replay on a crowded machine passes the 15 s | `core/replay_on_a_crowded_machine_passes_its_time`: two workers run by turns | `awake` in `.ci/run` |
| L9 | a feeder waits up to 30 s for a withheld object whose bytes have been freed. That was a guess, and is now shown | `known/feeder_waits_for_input_that_is_freed` | `pauses_end` excuses a stall that names a withheld object |
| L12 | like queues take too many detections | `like_queues_take_few_detections_though_the_leader_is_slow_to_answer`. Its twin with a quick leader holds the old limit. That a late prediction caused the one real failure is a guess | the script's 120. It took 12 and 17 in two runs |
| L15 | a job that crawls gives no cause, and is called `healthy` | `core/crawling_job_gives_no_cause`. A paced job does say that it is falling behind | |
| L15 | `status` went unanswered for 250 s in one full-size night | **None.** Its cause is unknown, so it has no trigger. The lead's passing round has `the_lead_settles_among_workers_that_are_slow_to_take_it` | |
| L24 | ten deaths of 400 lose a floor one time in nine | `ten_deaths_among_400_seldom_lose_a_floor`, with the old limit | at most one in nine. It no longer requires that many |

## Not put back

| | what was weakened | what was tried |
| --- | --- | --- |
| L18, L19 | the history checks use disks in memory, and no barriers | On a real disk with barriers, five of six held: `directory`, `losses_and_slow_disks`, `etcd_and_s3`, and the two trials of power cuts. `four_minio_on_disks` broke only `pauses_end`, with 17.6 s after a server was destroyed. No byte was lost. So the strict form fails by chance, as a known issue says, and has no certain trigger. Barriers change nothing of what a cut keeps, since the cut is above the image and the host stays up |
| L20 | twelve more scripts run apart | [See below](#scripts-that-run-apart) |

## The simulator's excuses

These were judged by reading.

| | excuse | verdict |
| --- | --- | --- |
| L22 | a life that is built after its successor | The check was wrong. It took the stale life's budget for the successor's queues, which would give "queues outside its budget". The successor is still checked. The three seeds were not kept |
| L22 | a dead leader's seat is logged late | Sound. It excuses one loss, of just that worker, which really had a seat |
| L22 | input that a mend or a floor has set back | The mend's part is an open bug, with `a_mended_job_lets_go_of_input_that_it_has_used_up`. The floor's part is sound |
| L23 | a rescue may replay for as long as it gains | Sound. A gain is a fall in the tokens that earlier runs wrote and this one has not, which is finite. Stillness for 60 s still fails |

### The check of used input

Seed 479 of `users_sinks_write_the_same_bytes_in_every_run` failed as 9005219 once had. One run took eight tokens that no sink needed. The next began before them, and was stopped as useless while another worker was still frozen.
The check ignored that run, since it was not yet whole, and demanded that the eight be freed. But input that is not known to be used must be kept.
It now counts a reader that began open, while a sink is live. One that is restored as over is held to the old count, as before. [A reviewer](checks-changed-since-354aa458.md) has judged that change.

## The old test was wrong

Each was judged by reading its commits.

| | change | was the old one wrong? | is the new one as strict? |
| --- | --- | --- | --- |
| L27 | waste is counted at rest | Yes: bytes on their way are no waste | Stricter. Later waste and copies of the log count too |
| L28 | exit 0 if a stop falls on the last steering token | Yes | Yes. It reads the logged position, and allows one outcome for each |
| L29 | waits for a row before it cancels | Yes | Yes |
| L30 | no port 13333 | Yes | Yes |
| L31 | the history's judge, and its start | Yes, in all four | Yes. Each moves a time to an observed fact. A fault before MinIO has its drives is a second one, which is not promised |
| L32 | workers are paused for a snapshot | Yes: a later record makes it old | Yes |
| L33 | no wait for a light checkpoint | Those are gone | Stricter: any moment must do |
| L34 | set-ups wait for a state | Yes | Yes. No judged limit changed |
| L35 | up to six tries | Yes: a try with no loans shows nothing | Yes. A wrong result ends the tries, and six idle ones fail |
| L36 | losing one worker of 100 | Yes: no recovery used that function | Stricter on time, at 5%. It lets a tenth of the others' processes move, as recoveries do |
| L37 | nights last one burst longer | The rule changed | Stricter: it excuses no wrong frame |
| L38 | a `lost` event may cover 5 s more | No | **No.** Every zero must still be covered, once. That it covers too much is a known issue |
| L39 | Python's peaks are checked by the scripts | The rule changed | Three check the old limit themselves. The fourth leaves no room for a double charge. None was run against its old fault |
| L40 | planted bugs' searches start at other seeds | No | As strict for those bugs. Moving a search hides how rare a catch is: `EpochFromLog` has a test with no seed, and `CopyTail` has none |

## Scripts that run apart

The twelve were run once or twice, all at once on four cores. That is too few to take any out of `timed.txt`.

| script | outcome |
| --- | --- |
| `core/ninth_spread_is_out_of_memory` | Failed twice of two. It had made its ten moves, and was still running at its deadline. It was not out of memory |
| `core/dump_queues_grow_again_after_a_restart` | Failed once of two: each queue grew twice. **Not traced** |
| `clients/set_or_stop_behind_written_file`, `leads/set_after_a_drain_is_behind_the_checkpoint` | Had not ended after 200 s, and were stopped |
| the other eight | Passed |

By reading, `clients/command_charged_workers_memory` passed if its job failed for any reason but memory. It now fails then.
