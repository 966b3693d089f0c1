# `replace = true` deletes only the file that the submitter saw

**Problem.** A later run decided by dates whether the job had had its one deletion: the file's ctime against the leader's date of the
first start. A wrong date, or a start that never reached the log, gave a second deletion, and a `chmod` looked like another file.

**Rule.** The submission pins inode, length and mtime in the parameter `replaced`. Only that file is deleted. The sinks' origins are gone from the ledger, the plan and `Scope`.

**Keeping the pin.** The plan was `with_pins_of`. That copies pins that exist, and cannot say that there was no file, so a resubmission
would have pinned the job's own output. The kind has a likeness instead, which ignores the pin, and a mend now also keeps the stored
parameters of any process that is alike. Python stages needed the same ([sets](script-sets.md)).

**A wrong step.** Adding a kind clears its likeness. Registered in the wrong order, three scripts could not resume their jobs.

**Cost.** A submitter that cannot see the file, or a file that is written to between submission and start, gets no deletion. The job fails and says so.
