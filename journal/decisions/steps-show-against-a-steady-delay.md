# A step shows only against a steady delay

## The problems

1. A sender that was [starved when first heard](../measurements/why-the-night-fell-behind.md#senders-that-were-taken-for-stepped-clocks) had its delay measured too long. If it dropped packets as it recovered, it was doubted for good.
2. A step forward by less than a route had slowed was saved, since any delay between its least and its latest passed.
3. A step back was saved while its sender recovered from a lag of over the lateness.

The first asks for more trust in frames that come quicker after a break, and the second for less.

## The rule

**Frames that leap from a steady delay, across a hole as wide as the leap, are right only at the route's least delay or its last steady one. Other frames may have any delay that it has had, or that of the other antennas.**
A stated delay is never given up for theirs. The rule is in `assembler/route/delays.rs`.

A delay is steady if the quickest frames of its last two half seconds agree, and over four in five such pairs have. The half second, the tolerance and the four were there before, for measuring delays.

## What was tried

`tests/starved.rs` has a sender whose lag is drawn anew every 50 to 500 ms, and which drops 40 to 300 ms now and then, and always as it recovers. These are the 394 of 500 nights in which its antennas are no majority.

| rule | starved from the first: nights with a lasting doubt | starved later: frames lost meanwhile | a step within the lag: nights with wrong frames |
| --- | --- | --- | --- |
| before | 394 | 43,685 | not run |
| steady if most pairs agree, and it has not just got quicker | 54 | 66,345 | not run |
| if four in five do | 11 | 50,651 | 252 |
| the same, but only known delays and the other antennas' pass, steady or not | 12 | 84,820 | 229 |
| **the last pair must agree too, and the doubted frames' own pairs count against it** | 9 | 43,194 | 265 |

Doubting every leap of a wandering lag doubles the losses and prevents few wrong answers, presumably because the lag soon takes the stepped frames to a known delay.

- **Always accepting the other antennas' delay** (argued) saves a step by just a slow route's delay, as d23b0ef did.
- **Asking the sender's other antennas** (argued) fails if they share a clock, and a listener may hear only one of them.
- **A delay of 0** is not the other antennas': the listener's time stays late if most were starved at first. Their own leads are used.
- **Where the starved antennas were a majority, their time was believed, and a sound antenna was doubted.** Denying them a vote took lasting doubts only from 3 to 2 of 106 nights, and lost more frames.
  An antenna whose frames are unbroken now has its delay moved with the time. That left none, and cut the frames lost by later starvation from 9,202 to 1,451.
- **While the time follows routes that have slowed, it passes every lead between,** and so met stepped frames: 8 of 160 nights. It now counts only once it has followed. A lone antenna's step took the time along, which it now cannot if it falls short of its quickest lead.

## The step back

Two changes passed the expected failure. Frames stay late while their pace is over the lateness behind. And a late frame keeps its wait when the antennas' time leaps ahead, unless memory is half full.
A new random test then showed that most of the bug was elsewhere:

| each row adds to the one above | nights of 500 that failed |
| --- | --- |
| those two | 137 |
| a clock that was seen to step back is right only at a known delay. The others' gain had made its error pass for its latest delay | 32 |
| neither one frame of a backlog nor the last few kept ones show such a delay; a gain under the jitter ends no lag | 0 |

## Fresh seeds

These are `KAHN_SEEDS=2000 cargo test -p kahn-journal assembler`, which adds 2,000 seeds to each test's own.

| nights | before | now |
| --- | --- | --- |
| 2,150 starved from the first: lasting doubts; frames lost | 1,678; 1,614,928 | 31; 154,770 |
| 2,150 starved later: the same | 0; 271,681 | 0; 234,569 |
| 2,250 with a step back in a recovery: failed | 1,499 | 5 |
| the tests of bursts, stalls and backlogs: failed | not run | 0 |

**The five are open,** as an expected failure. Each steps within a few frames of its recovery's start or end, and saves 42 to 96 wrong frames. They were not traced.
Neither were the 31, whose lags were probably steady by chance.

## What still looks alike

The first two have tests that build both nights and compare their packets. They are in the fault model.

- **A steady lag that is dropped whole,** and a step by a slow route's delay. It is doubted.
- **A drop from a wandering lag,** and a step by less than that lag. It is believed, as before, and now also if the lag was there from the first and the step equals it.
- **A lag that grows across a drop,** and a step back within a silence. It is doubted until the lag falls again, as before. That is probably most of what the starved nights still lose.
- A step back just as a route within the lateness gets quicker by as much is believed until the overtaken frames come, as before. Only holding every frame would prevent that.

No real starved sender was tried.
