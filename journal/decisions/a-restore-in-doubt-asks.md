# A restore that is in doubt asks

**Problem.** `init --restored` finds an old etcd beside a newer copy of the log. If only etcd was lost, it must catch up. If a backup was copied over the store, it must go back.
It guessed from the marks, and each version guessed wrongly in some case.

| rule | what broke it |
| --- | --- |
| An old mark beside a newer one is a backup's (36bdd967) | one failed delete gave up acknowledged commands |
| Only if it is known to have been deleted (fbd15852) | a slow delete kept a backup from taking effect |
| either | a put of the mark that was given up, and lands late, brings it back too |
| either | `objects/` alone brings no mark back |
| Only with the snapshot's copy of the log too | that late put, [together with a failed delete](../bugs/restores/late-mark-and-failed-deletes.md) |

**No rule can do without the user.** Feed a job while deletes fail, and lose etcd. Or feed it while they take effect just after the command's end, and copy the backup over it. The store then has the same keys and bytes.
Their times differ, but a store that has been moved has any.

**Chosen.** A restore goes back only with `--go-back`. It catches up unasked where the signs of a backup are missing: the snapshot's mark, and a whole copy of the log that a later one has replaced.

| the snapshot's mark | the snapshot's copy of the log | the restore |
| --- | --- | --- |
| any | gone | catches up: no backup has come |
| gone, or the newest | still the last whole one | catches up |
| otherwise | | changes nothing, and asks for `--go-back` or `--catch-up` |

The snapshot's copy is looked for under every key, since the key may have been replaced after the backup. Logs that the snapshot lacks don't count towards a copy's age.

A backup of 36bdd967 or earlier may have no copy of the log, so with its snapshot an old mark beside a newer one is a doubt even if that is gone. `--go-back` is refused where neither sign is there.

**Not built.** Asking at every doubt of the mark alone would hold up a restore after one failed delete, which the second sign settles. Having commands wait for their deletes would slow every acknowledgement, and a delete can still fail.
