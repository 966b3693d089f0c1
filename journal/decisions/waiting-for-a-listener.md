# When a gap waits for a listener

## The problem

No gap was sealed while a listener that might have the frame showed life. A dead antenna lacks a frame in every block, so one hung listener stopped the night
until a person gave it up, and a plain kill cost 4 s more. So did a kill under packet loss.

| fault, beside a dead antenna, on seven workers | the beam stood still at d23b0ef | now (one run each) | at d23b0ef, with the antenna alive |
| --- | --- | --- | --- |
| a listener hangs | all 40 s watched | 3.4 s | 3.2 and 6.0 s |
| two are destroyed | all 40 s | 9.2 s | 9.1 s |
| one is killed | 4.7 and 4.9 s | 0.7 s | 0.4 s |

## The rule

A listener is not awaited for blocks of which it can have nothing (`holder/alibi.rs`). Every other wait stays, until the disks are about to fill (`holder/deadline.rs`).

| question | chosen | others (argued) |
| --- | --- | --- |
| had it reported the silence? | it follows from the log: every listener is asked before a gap, so a second of gaps in epochs that had it is its report | a note in the owner's memory is lost when the owner is the one that hangs. A field in the epoch needs a new format |
| may the antenna have come back to it alone? | a cut-off listener's signs say how far its silence goes, and gaps are sealed only that far | trusting the old report lets a deaf rack seal zeros over a returning antenna. Waiting for every listener that signs lets any partition stop the night |
| is its process gone? | its address has refused every call since, with one each 0.1 s | one refusal says nothing of a later life that heard a frame and died too. A sign at each start would be 600 writes at dusk |
| when does waiting cost samples? | the waiting owner asks all machines for their room, again after half of the time found | its own disk may not be the first to fill. The fullest disk alone loses nothing while another listener has room |

## What went wrong

- The first give-up came too late, and the drill lost 4 s. A holder's rate of filling left out its records, and the index that counts as a full disk. `seconds_left` had the same error.
- The 4 s that a frozen listener could cost after its replacement looked like this wait. The drills showed 6.0 s against 4.0 s with no frame missing: a reader that found one holder fenced
  went on to the frozen one, and waited a second silence there. It now watches the log meanwhile.
- Seed 53 of the simulator then made a false gap. After a power cut a listener's disk came back at a spare's address, which the owner still had as silent, and did not ask.
  A silent former holder is now asked too, for a block's time.

## What is left

A killed listener's disk may have the last half second before its end. If both others lack a frame of that, the job still waits 4 s. At 3% loss and 160 frames a second,
that is reckoned at 7% for each of its antennas.
