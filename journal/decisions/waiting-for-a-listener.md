# When a gap waits for a listener

## The problem

A gap cannot be taken back, and a listener that is out of reach may alone have the frame. Until 36bdd967 it was done without in three cases, and testers (models) lost heard frames by each:

| it was not awaited | what that lost |
| --- | --- |
| after 4 s with no sign of life | all that a rack alone heard while it was cut off. Also a paused listener's frames, once the probes had filled its port's queue |
| at once, if its address refused connections | frames behind a firewall that resets them |
| in a silence that it had reported before it was paused | the first frames of an antenna that came back |

## The rule

Only proof ends the wait (`holder/vigil.rs`): the listener's own sign that it has nothing of those blocks, or 4 s of refused connections with no sign. Silence proves nothing.
Every other wait lasts until `give-up`, or until the disks are about to fill (`holder/deadline.rs`). That deleted `alibi.rs` and the probe of ports.

| question | chosen | others (argued) |
| --- | --- | --- |
| may the antenna have come back to it alone? | a cut-off listener's signs say how far its silence goes, and gaps are sealed only that far | carrying a report on for one that cannot sign lost 0.5 s |
| is its process gone? | 4 s of refusals and no sign | believing refusals at once saved 4 s at a kill, but signs begin only after 1.5 s |
| must a later job wait too? | no: the blocks before its start are left in doubt | an epoch for each lost packet |
| when does waiting cost samples? | the waiting owner asks all machines for their room, again after half of the time found | its own disk may not be the first to fill. The fullest disk alone loses nothing while another listener has room |

## The cost

Beside a dead antenna, or at a frame that both others lack, a listener's fault now holds the job up for longer. Nothing is lost by that.

| fault | 36bdd967 | now |
| --- | --- | --- |
| it is killed | 0.7 s | 5 to 6 s, once |
| it hangs, its machine is off, or it is cut off from the store too | 3.4 to 9 s | until it is back or given up, or the disks have room for only 30 s more |

With large disks that can be hours, in which an unattended night gives no alerts. `status` names the worker.

## What went wrong

- The first give-up came too late, and the drill lost 4 s. A holder's rate of filling left out its records, and the index that counts as a full disk. `seconds_left` had the same error.
- The 4 s that a frozen listener could cost after its replacement looked like this wait. A reader that found one holder fenced went on to the frozen one, and waited a second silence there. It now watches the log meanwhile.
- Seed 53 of the simulator made a false gap. After a power cut a listener's disk came back at a spare's address, which the owner still had as silent, and did not ask.
  A silent former holder is now asked too, for a block's time.

## What is left

- A listener that both refuses connections and cannot reach the store passes for dead.
- What a listener brings back after it was given up, or after it was down for 4 s, is [not always kept](../bugs/holders/late-frames-cannot-be-exported.md).
