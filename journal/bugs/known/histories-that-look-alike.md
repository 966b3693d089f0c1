# Bugs of stores and sinks that stay open

For each of these, the two histories give the program the same bytes, and call for different answers. Each has a script that is expected to fail.

| bug | one history | the other | script |
| --- | --- | --- | --- |
| K20 | A feeder puts an object and is killed before its append. etcd is restarted | It appends. A reader that may write nothing shows that, with `confirmed: false`, and the feeder is killed. The snapshot from before the append is put back | `operator/restore_undoes_what_an_unconfirmed_status_has_shown` |
| K22 | A store's drive is unmounted, and mounted again | It is copied block by block meanwhile, and the copy is mounted. The original has not run since | `operator/snapshot_in_the_originals_place_adds_to_its_file` |
| K23 | A bucket takes a put, shows the newest mark, and shows the object | A copy takes the put and shows the object, and is then taken away | `tools/bucket_swapped_for_a_fresh_copy_loses_an_object` |
| K35 | A feeder resumes within freed input, with the same bytes | The freed input had another byte there, and others before the offset that give its stretch the same checksum | `leads/feed_skips_a_change_within_freed_input` |
| K36 | A sink's request is lost with its worker | It is still on its way, and arrives after the job's end | `tools/request_of_a_replaced_sink_lands_after_the_job` |
| K99 | A first worker starts on a new directory, which needs no set-up | The directory is a mount point that no table names, and nothing has been mounted there yet | `leads/first_worker_makes_a_store_beneath_the_mount_point` |

What was weighed, and not built:

- **K20.** A note in the reader's home would tell only that user on that machine. A restored etcd shows in its Raft index, but so does one that has the newest snapshot, which must work with no command.
- **K22.** `operator/snapshot_in_the_originals_place_takes_its_file` required the snapshot to write. It now requires only that the file is wholly that of the one job that has finished.
- **K23.** More looks only ask for more swaps. The second history is also that of a store which loses what it has acknowledged.
- **K35.** [Keeping enough to tell](../leads/leads-4-new-input-skipped.md) is keeping the input. Refusing would break the resume from any offset that the contract promises.
- **K36.** Waiting for the request has no end in the first history. Only the destination sees it, and it is given the run's number so that it can refuse.
- **K99.** A worker could wait in both histories, and leave it to `submit` to make a store. But workers on a new directory must be listed before any job is submitted. If `workers` made the store instead, it would make it beneath the mount point.
