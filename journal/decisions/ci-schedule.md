# CI runs groups side by side, with temporary files in memory

**Problem.** CI took 45 to 50 minutes and failed three times in five. Its phases ran in turn, the runner kept two cores for each of 623 scripts, and thread pools inside fixtures hid every script's time.

**Measured** at 406b7375, cold, on 32 cores that other builds and tests kept full (load 90 to 830). So the CPU times mean more than the wall times.

| work | core-minutes |
| --- | --- |
| builds: tests, release, the scripts' own with two old releases | 74, 44, 26 |
| `tests/install`; lints | 16; 10 |
| the bugs' scripts | about 105, in 28,000 s: 0.2 of a core each |
| Rust tests (the simulator is 11) | 27 |
| science, Python, history, browser | 12, 10, 13, 3 |

That is some 340, or 11 minutes of 32 cores. What bounds the run is a chain: the release build, ten minutes of scripts, and five of tests that need the machine.

**Tried.**

- *Cores alone* (406b7375): 45 scripts at once, on the machine's disk. The guess that cores were the limit was wrong. The disk took 7,000 writes a second, 330 threads waited for it, and some task was stalled on I/O 60 to 84% of the time. History checks passed their limits (4.06 s against 4; 16.2 against 15).
- *An ext4 on a loop device in memory*, for the remaining scripts: the stalls fell to 3 to 9%, and it held 5 GB at most. Chosen, one for each group. Syncs are quicker there, so races that need a slow disk show less by chance; the tests that slow a disk or cut its power make their own. A small machine still uses its disk.
- *A plain tmpfs* was not run: kahn warns of it, and trusts no file's stamp on it.
- *One weight for all scripts* (406b7375). The sample of 0.17 cores hid a tail: those in `science/` compute throughout, and one script takes 320 CPU-seconds. Those in `science/` now run on other cores, and `costs.txt` gives the busiest twice what they use. No script needs a line there.
- *Tests at the lowest priority.* `tests/science` did 6 tests in 7 minutes on the full machine. Only builds, lints and `tests/install` stay there.
- *Paced senders at the usual priority* were up to 0.98 s late, and three scripts lost their controls. Their threads are now real-time ones, and the three passed, though under less load.
- *xdist for the scripts* was not run: it knows no weights, and deals tests to a worker ahead of time. *nextest* was not either: the Rust tests share a port counter and computed nights within a process.
- *Lower optimisation for the tests' build* saves about 35 core-minutes. It is not on the chain, and the tests that keep time would run slower code, so the profile is unchanged.

**A flake of the runner's own.** Threads copied `os.environ` while pytest set and deleted `PYTEST_CURRENT_TEST`: one `KeyError` in 620 starts. It is copied once now.

**A strict `open.txt`** needs scripts that always show their bug. `core/observation_needs_more_than_an_eighth_of_room` said `RIGHT` by chance, and now asks three runs to keep to the cap.

**Two failures that looked like kahn's.** A paused etcd, and workers paused for ten minutes, were found dead. Once the harness showed exit codes, the workers' was SIGHUP. The run was in the background of a shell that then exited, and a stopped `sleep` dies in the same way. Keep the starting shell alive.

## The tight schedule lost to one in turn

The schedule above, with everything side by side, ended in 24 minutes, but never passed. While the host kept up to 48% of the CPU for
itself, dozens of tests with a clock failed. A wrong guess was that builds at the lowest priority cost the others nothing: with the
kernel's autogroups, `nice` counts only within a session. One loop disk under all the scripts was also a queue of its own, so they now take twelve in turn.

So builds, lints and simulators end first. Then come the scripts; the history checks and the browser; Python, science and Rust; and last
whatever needs idle cores. From a clean clone on a quiet machine that took 48 minutes (b5013e1e), of which the first part took 15 and the scripts 10.
The aim of 25 is missed. Surer answers were chosen over quicker ones.

Four tests failed in that run, each by chance:

| failure | cause |
| --- | --- |
| MinIO did not start: its console's port "cannot be same as" its own | The two ports differed. With its console off, MinIO ignores the port given for it and compares with 13333, which was one of the harness's 1,000 |
| `cat` of a user's sink exited 0 (7 of 120 runs under load) | The test cancelled the job before the sink had a permit for any token, so an empty output was right. It now waits for a row: 300 of 300 |
| the history check with four MinIOs | `why` failed if its job ended just as it was asked. The runner also started this check beside another, since it looked at the cores taken and not at those asked for |
| a script's sender was 0.29 s late | the test's own sender, not kahn |

With the host keeping half of the CPU again (f666a354), 25 scripts at once left 200 threads waiting to run. Two of 548 failed, both on time alone:
one in filling its logs, and a ten-minute one whose last 40 s fell in that crowd. So a script has two cores again, as it had at first, and the
ten-minute ones start after the crowd. Starting a script only while few threads wait was not built: a machine that is busy with other work would run them one by one.

## More scripts at once

At fbd7538b the run took 54 minutes. Three things changed, and no check.

- **A script that names no antenna, sender or MinIO gets two thirds of a core.** That is nearly half of them. A review had counted only 220 with antennas, but many reach them through their area's helpers, so the test is by words, and errs towards two cores.
  On a Zen 5 machine that builds kept at a load of 50 to 130, 990 scripts took 19 minutes. Their one failure that came from load was [an old loss](../bugs/faults/lone-spare-fills-first-and-the-wait-for-a-rack-costs-samples.md).
- **The two scripts of over eleven minutes start with the crowd,** and not after it. They had made the next phase last twelve minutes.
- **Releases' builds are kept by commit.** That step fell from 26 core-minutes to 5, once they are there.

Running a script again when its sender was late was not built. Those assertions stand at different places in their scripts, some after kahn has been judged.

**The aim of 35 minutes is missed.** From a clean clone of 76b10362 on a quiet Zen 5, the builds took 6.4 minutes, the scripts 17.8, and the next groups 9.5. The timed ones had taken 11.7 in the run before, which makes 45.
So the crowd hardly gained: it used 9 of 32 cores, and the scripts that keep two cores each probably still set its length. Next to try are smaller shares for those, by their measured costs, and the timed scripts beside the Python and Rust groups.
