# One harness under the bugs' scripts

**Problem.** Eleven `Site` or `Cluster` classes each started and ended processes, etcd was started in six places, and five proxies each copied bytes. They differed by accident: some passed the caller's `AWS_` and `KAHN_` variables on, and some did not.

**Options.**

- *One spelling in every script.* The folders disagree on the order of arguments, on whether a failed command raises, and on default timeouts, which are limits of the checks. Rewriting 600 scripts could change one unseen. Not tried.
- *One implementation, and a thin subclass in each folder.* Chosen. `_harness/` has each piece of logic once, and a folder's module keeps its defaults and short forms. It removed about 850 lines, and every module still exports every name that it did. The cost is that the spellings remain.

Three kinds of proxy remain, since they do different jobs: hooks on a TCP stream, whole S3 requests, and a link with a shared rate and a delay.

**Sleeps.** The guess was that most wait for a state. The lines around 228 fixed sleeps of a second or more were read, and some twenty scripts more closely. Most are a fault's length, a window in which nothing may happen, or the first part of a limit. Those in eight set-ups plainly stood for a state, and wait for it now. Others may too, but a script that hurries can miss its bug, and showing that it does not takes the build that had the bug.
