# A put counts after the newest mark, and then the object

**Problem.** With a bucket swapped for an older copy, output counted as saved and was lost. `older_objects_take_a_save_while_etcd_is_silent` showed it in 5 runs of 24:
a worker that could not ask etcd took the last mark that it knew for the newest, and the older drive had that one. `bucket_swapped_for_one_put_loses_an_object` showed it every
time, since a look before and after says nothing of where the put between them went.

**Rule.** Put, see the newest mark, see the object. An unanswered question fails the put. One swap and back cannot pass both looks.

| option | result |
| --- | --- |
| Look before and after, and do without a silent etcd (d23b0ef) | the losses above |
| The rule, with a look for each put (a trial) | 0 of 24 lost. With etcd's silence still ignored, 18 of 24 |
| The rule, with puts sharing the next look to begin (chosen) | 0 of 19 lost; in a twentieth run MinIO did not start. A silent etcd gets one question from a process, not one for each put |

**A wrong step** (0aaa4fe0). A put that failed its look deleted its own object, so that retries would leave no litter. The history check caught that: nothing may be deleted
while the log cannot be checked. It also left the real waste, which was to send the bytes again at every retry. Now a put first waits for a look that succeeds, if the last one failed.

**Costs.** One HEAD for each put, and no saving while etcd is silent. A dead MinIO server can leave a key locked, so that HEAD is given up after 5 s, or up to 40 s on a slow store.

**Kept.** Checkpoints and input still read their key within the attempt too. That read makes a locked key a late attempt, which another overtakes at once. Moving the whole look into the
attempt was weighed, and not built: a slow etcd would then pass for a slow S3 server, and cause second uploads.
