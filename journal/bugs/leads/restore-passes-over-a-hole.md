# One missing piece of the log's copy made a restore lose nearly all

- **Found by:** A tester (a model).
- **How it showed:** `init --restored` exited 0 with 8,000 of 64,000 saved bytes, and deleted the sound later pieces.
- **Cause:** Pieces beyond a hole were passed over in silence, and a restore replaces all pieces.
- **Fix:** If sound pieces beyond a hole have more than etcd and the rest, the restore changes nothing, and names the first. To give them up, the user moves them away, so kahn never deletes them.
  A damaged last piece is still passed over with a warning: a killed writer leaves one, and nothing was deleted or acknowledged on its strength.
- **Test:** `a_hole_in_the_copy_of_the_logs_is_passed_only_on_the_users_word`; `leads/restore_passes_over_a_missing_piece_of_the_logs_copy`.
- **Cost:** None.
- **What is left:** If the last pieces themselves are lost, nothing shows that they were there.
