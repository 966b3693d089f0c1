# Checks that changed as holders were made to settle

| check | change | why |
| --- | --- | --- |
| `a_job_catches_up_in_time_though_holders_keep_filling` | Its seed is 714,838, and was 714,553 | It is an expected failure, and schedules have shifted. In both seeds a lost listener is given up beside small disks just before the job's time runs out |
| `a_tail_that_is_not_copied` | It is a drill, and was a search of 400 seeds | The search no longer met the planted bug soon. The drill empties the only disk with a tail just after the next epoch begins, and is stuck with the bug and not without |
| the searches for six other planted bugs | They start at the seeds that now catch them | Only to save time |
| `note_lost_drafts` | A mended version counts as left on a disk if its draft is | It is a new kind of entry |
| `deliver` | A request is given up if a limited link has dropped some of it and its caller has gone | No earlier test limits a link |

**A second model's verdict,** from the diff: as strict. The drill for a tail fails with its bug and passes without, as the search did. The expected failure's new seed is still stuck. The two changes to the simulator apply only to mended entries and to limited links, which no earlier test has.
