# A night keeps the rules of the release that began it

**Problem.** A fix to the science changes bytes, and an unfinished night must replay to those that it has saved. A key in the network turns a fix on, but then `observe` makes another network than the stored one, and is refused.

**Rule.** Before a submission or a mend, `as_begun` takes out of an observation's network each later key, and each later channel, that the stored one lacks. The solver has one key, `rules`, for all that it learns.

| rejected | why |
| --- | --- |
| A new version of each kind | Unfinished nights would pause for good |
| `--mend` to today's network | Its new channels start wherever their ends happen to be, and so paired a beam with other blocks' Q, U and V |
| A likeness for each kind | It cannot leave channels out |
| Doing it in `observe` | `submit` and Python give the same network |

**The RFI filter** changed in 354aa458 with no key, so that release and 36bdd967 store equal networks and states. But the later filter declares a state's size, which the stored graph has. Where that is 0, the leader adds `within_blocks`.
A night that 36bdd967 began and 354aa458 carried on has the same graph, and is replayed as 36bdd967 would. It fails if a bright wide pulse came after its last checkpoint. A mend stores a new graph, and the later filter applies from there.
