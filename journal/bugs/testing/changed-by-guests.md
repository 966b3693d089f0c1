# Checks that changed when seats came to share workers

| check | change | why |
| --- | --- | --- |
| `planted::output_from_a_replaced_life` | The planted rule takes only a replaced life's output, and no longer its other news. Its sign "never stops" became "a checkpoint is ahead" | A replaced life has no post, so its answers have nobody to go to. Its output still makes the next life's fail to follow, and the first checkpoint then shows that |
| the checker's `halt`, when a shard is stopped | Not for a life that the log has replaced | Its worker may have other seats. The run would have counted as broken from then on, which turns checks off |
| "the store holds the job up in silence" | A new life forgets the ignored request, as a fault does. The next one is noted again | The request may be that of the life that ends, and its successor may reach the store |
| `known::a_new_leader_begins_no_life_from_a_former_keepers_copy`, which had to fail | It is now the second half of `no_life_begins_from_a_former_keepers_copy`, and must pass | The log names a former keeper, so a new leader drops its copy |
| `relief::an_unpaced_job_meets_faults_and_changes_as_it_takes_up_floors` | 96 seeds, the first 24 among them | It must reach a restore of floors, which none of 24 did once the schedule had shifted. No seed broke a promise |
| `recovery/freeing_export_after_a_move_deletes_saved_output` | Its 12 drains and 6 controls are spread over three clusters of 7 workers, where it had one of 15 | It needs each drain to begin a new run. From 8 workers a drained seat becomes a guest. It still waits for each new run's first checkpoint |
| `mends::stages_come_and_go_among_backlogs_and_initial_tokens` | It also mends 64 jobs with a loop | Its 1,000 seeds moved initial tokens twice before seats shared workers, and then never. The 64 do so 54 times |

**A second reader's verdict,** from this table and the lines that the simulator's checks lost. The fourth and fifth are stricter than before.
The first three are narrower, each only for a life that is being replaced, and none touches the comparison of bytes. After the first, no planted rule shows that a replaced life's other news is ignored.

A tester (a model) who did not write them read the first three changes. The second is stricter. The first plants a narrower fault, which is still caught. The third is weaker: a life in any seat forgets the
request, so while seats move every second or two that check seldom has time to fail. It should forget only a request of the seat that moved.
