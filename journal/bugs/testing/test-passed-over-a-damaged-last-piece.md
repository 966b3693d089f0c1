# A test required a restore to pass over a damaged last piece

- **Found by:** CI on 932e0b1c, in `a_hole_in_the_copy_of_the_logs_is_passed_only_on_the_users_word`. It needs etcd, and returns at once without it, so it had seemed to pass with a77030c8.
- **Cause:** It damaged a piece of the log's copy, removed the later one, and expected the restore to go on. That is the state which a77030c8 refuses, since the damaged piece may hold acknowledged input.
- **Change:** It now expects that refusal too, and then removes the piece. Its other assertions are the same.
- **Checked by** a reviewer (a model) who had not written it, by reading. The old expectation was wrong, and the new test is at least as strict.
- **Left:** A user who follows the messages needs one more round for each damaged piece. They should name the first one that cannot be read.
