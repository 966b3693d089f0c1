# Sets and NaNs in a mend: what a trial from outside found

**Problem.** Jobs were killed and then mended, with a stage that compares its state, its script's values and a set of 40 texts. At 7f6878d0, seven of 16 cases
wrote wrong output after the mend, with exit 0:

| case | cause | rule now |
| --- | --- | --- |
| the state holds the set, or a deep copy (2) | the copy had an order of its own | all copies share one `Order`, which a restore looks up in the code |
| a network file's job is mended from a script (3) | the order was guessed to be that of a sorted fill, and the script's values were taken to follow it | a set that was plain may be used for look-ups; going through it fails by name |
| an earlier release's script is mended from a network file | the state says nothing of its sets | the mend compares the two codes, without running either, and is refused. So is the other way, since otherwise nothing could undo that mend |
| a mend adds a NaN | NaNs were told apart by their order | they are found by place, like other constants |

**Tried and dropped.** Noting each plain set's order in the state would allow more mends. But that is 4 bytes an item, and an earlier release's job has only
4 KiB of `state_bytes` to spare, so a large set for look-ups would fail it at the upgrade (reckoned).

**A lone float** was exempt from the digest of values, to let thresholds be mended. But `gains[next(iter(NAMES))]` is one, and follows the order. The exemption is
gone. The cost: such a mend of a stage that goes through a set unsorted now fails by name, as it did for an integer.

**Trials.** Their fresh interpreter broke 5 of 10 ordinary pytest idioms that were tried, such as `capsys`, `pytest.warns` and an anchored `match`. With warnings as errors,
a failing test passed. Prints, warnings and log records are now passed to the caller as they happen. Collecting them at the end would have hidden a debugger's prompt.
