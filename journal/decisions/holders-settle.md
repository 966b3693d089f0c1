# Holders settle

## The problem

A live night on 400 workers changed holders 2,015 times, and its disks ran out. On one machine, three listeners behind narrow links put the saved beam 26 s behind.
The holders' simulator had no links, so it had never shown that. It now has: a link has a capacity and a queue of 0.4 s, which the antennas' packets share with the holders' calls (`sim/links.rs`, `sim/drills/crowds.rs`).

The first guess was that the wrong holders were chosen. That was half of it. **A listener that is replaced must still be asked before any gap,** and a round took at most 0.8 s of samples.
So a listener that took over 0.8 s to answer twice held its antennas back for good, whoever held them. The others then blamed the owner, and the next one.

## The rules

| rule | where |
| --- | --- |
| Nobody but the holders is asked about a block that their drafts make whole between them | `owner.rs` |
| After a slow round, the next decides twice as many blocks as that lasted, up to 32. They are still sealed 8 at a time, so no rule of tails or disks changes | `owner.rs` |
| A round fetches from each machine once, only the frames that it has, and from those that are no holders last | `joining.rs` |
| While its antenna is behind, a holder is replaced if it misses over 30% of its frames, and twice what another listener does. So is an owner whose answers keep coming late | `owner.rs`, `duty.rs` |
| Such a machine is chosen last. A listener that was left out comes back only when it asks to, and it asks once it hears and answers as the others do | `choice.rs`, `health.rs` |
| Before it blames another, a machine greets a few more. Its patience grows with the quickest answer. An owner that finds both others slow blames itself | `reach.rs`, `health.rs` |
| A mended block is written as what its draft lacked. A listener that comes back, and a holder that stays, are sent only what they lack | `space.rs`, `copying.rs`, `change.rs` |
| A copy of the past that is late rests for eight times as long as it was late | `copying.rs` |

Loss is always weighed against another listener's. Loss that all share is the sender's, and a stand-in would only add a whole copy to the network.

## What it gains

In the simulator, each of twelve machines listens to three antennas and misses 10% of their frames. Three are in trouble for 60 s, which touches nine antennas. A link's room is a share of what its antennas send.
Each cell has the slowest antenna's lag at the end, and the changes of holders. These are single seeds.

| trouble | before | long rounds, one fetch, choice by loss, patience | and: judged after each window, late owners, choice by delay | and: an owner says that it waits for a listener |
| --- | --- | --- | --- | --- |
| 70% loss, room for 0.6 | 2 s, after 17; 22 | 2 s, after 9; 14 | 1 s, after 3.5; 9 | the same |
| room for 0.6 | 45 s; 51 | 4 s, after 17; 11 | 4 s, after 7; 9 | 4 s; 10 |
| room for 0.25 | 51 s; 48 | 4 s; 13 | 4 s; 13 | the same |
| room for 1 | 6 s; 0 | 33 s; 12 | 3 s, after 8; 24 | 3 s, after 6; 19 |
| 50% loss, 0.6 s round trip | 51 s; 44 | 2 s; 9 | the same | the same |
| 1.2 s round trip | 56 s; 62 | 50 s; 16 | 6 s; 15 | 5 s; 12 |
| all machines at a 0.4 s round trip | 23 s in 40; 36 | 6 s; 0 | the same | the same |
| two of twenty are narrow at a time, for 1 to 40 s, with nine antennas each; 120 s | up to 34 s; 182 | up to 14 s; 250 | up to 12 s; 239 | up to 10 s; 229 |

The simulated reader was made to read released blocks together after the first column, which matters in the row of all machines. The rules were not each tried alone, but for this one:
with 10% loss, disks took 4.2 times what the antennas sent, and take 3.3 with blocks written once. The rest over 3 is the zeros in drafts' gaps.

Beside a stand-in whose link has half as much room again as its antennas need, copies of the past put the job 14.6 s behind, and under 1.5 s when they rest.

On real workers, the three narrow links now leave the saved beam 0.6 s behind, with 4 changes.

## What went wrong

- **Long rounds whenever behind** sealed a backlog faster than the job could free it. The records filled two disks, and cost 140 frames. So only a slow round lengthens the next.
- **Judging once a round** let a slow holder hold up four windows. A round now ends at a lopsided one.
- **The first stand-ins were machines whose loss had only begun to rise.** A new one is now passed over if it misses half as much again as the best listener.
- **When a spell ended,** answers that were still on their way were late against a round trip that was quick again. That replaced most owners at once. Half of the last round trip now still counts.

## What is left

- **Short spells change holders more often than before,** not less: 229 times against 182. Each listener that is replaced also comes back, and both cost a copy of what jobs keep.
- A listener whose link stays full still costs about 4 s, if the others lose frames too. Its answers take two trips through its queue.
- No round trip of over 0.6 s between all machines keeps up. The holders then only wait, and offer less.
- A source that runs on a choked machine reads its samples over that link once the machine holds them no more.

## A full queue is no stepped clock

Two causes were found for warnings of a stepped clock where none had stepped.

**A listener's own queue.** While it is full, frames come late and with breaks, and the listener's time follows. When it drains, they are early after a break. In the simulator one of three such listeners then refused all its antennas for good.
The other two outvoted it on each block, but it adopted a verdict only where they had better evidence. A step shows to all listeners, so **a listener now also adopts what most of them have drafted.**
It does so within a second. Its frames of that second are set aside, and are gaps if it alone heard them: 14 to 23 of 360,000 frames in the last row above, against 107.
Counting the quickest delay that a route has ever had changed nothing, since a new time forgets that.

**A starved sender.** A night on 400 workers had 36 such warnings, for 30 to 68 ms. All were of antennas of a few senders, most of one that dropped a fifth of its packets, and different listeners gave them at the same moment.
No listener can tell that from a step, [but by a fringe](steps-show-against-a-steady-delay.md), so it stays open. Ten warnings of "another sample rate" came from such senders too, whose seconds twice ended early by the same amount.
