# An owner that could not call out was chosen again and again

Found by a tester (a model), at 36bdd967.

- **How it showed:** The night stood still for as long as the firewall's rule lasted.
- **Cause:** It answered greetings, and its resignation blamed nobody.
- **Fix:** The owner of two epochs that had the same holders and released nothing is the suspect.
- **Tests:** `a_holder_that_cannot_call_out_does_not_stop_the_job`; `nights/owner_that_cannot_call_out_is_chosen_again_and_again`.
- **Cost:** None. The fault still holds the job up for three changes of holders.
