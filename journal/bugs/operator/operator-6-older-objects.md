# Objects older than the log went unnoticed

Found by an independent tester (a model).

**How it showed.** The objects were rolled back in place. The job finished with exit 0, and its output was gone.

**Cause.** Marks were compared one way only, and the next mark erased the difference.

**Fix.** Every check looks both ways, and no mark is made over a difference. A restarting bucket or a cached listing can look the same, so the error is one that may pass, and is final after two minutes.

**Test.** `objects_that_are_one_mark_older_than_the_log_are_noticed`.

**Cost and limits.** One more write to etcd for each mark. A rollback of less than the 3 s between marks is not noticed.

## With the log in the directory

**How it showed.** A second independent tester (a model) read that `objects/` alone could be put back there, and a script showed `status` counting output that was gone.

**Cause.** Only a log in etcd compared itself with the objects.

**Fix.** At most every 2 s, an append makes an empty folder in `objects/marks/`, and then notes its index in `marks/objects`. Every use of the log compares the two, as often.

**Test.** `tests/bugs/operator/older_objects_beside_a_log_in_the_directory_go_unnoticed.py`.

**Two more holes,** which a third tester (a model) showed. Appends to a journal's log marked nothing, so objects that lacked fed input passed. And the comparison went one way, so an older log beside newer objects passed.
The mark is now a count that every log of a job raises, first in `marks/begun`, and the objects' count must not be above that.
The tests are `operator/older_objects_that_lack_fed_input_go_unnoticed.py` and `operator/older_log_beside_newer_objects_in_the_directory_goes_unnoticed.py`.

**Cost and limits.** Two more syncs every 2 s for each log that a process appends to. A copy that is made while workers run may be refused until `init --restored`.
