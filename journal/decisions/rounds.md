# Rounds

## The problem

On even machines the corner turn was 1.18 s of a beam's 2.1. Each packer [holds its blocks](flush.md) for up to a second, from whenever it began. A beamformer needs all 400, so every block waited the whole second for one of them.

## The rule

In a paced or live job, a channel whose writer states a `step` also ends its wait at each multiple of a *round*, by the token's position. A round is the largest power of two of tokens within the channel's longest wait:
eight blocks for 256 destinations, and one for fewer than 53.

| option | verdict |
| --- | --- |
| no waits in an idle shard | [lost at full size](own-waits.md): three times the writes |
| waits end at the clock's whole seconds | [gained 0.45 s](corner-turn-windows.md) on one machine. But a packer that is a little late misses the second, and then waits a whole one more |
| rounds in place of the learnt waits, as in a throwaway prototype | Not built. A loop that holds less than a round would wait out the longest wait in each lap |
| a round's end is sent at once | Not built. Three packers on one thread would each make writes of their own, and a job that is catching up would gather no more than a round |
| **a round's end only cuts a learnt wait short, once the shard is idle** | Chosen. No token waits longer than it did, and loops back off as before |

The prototype's rounds of four had 0.34 s in the corner turn, but 307,000 writes a second for 165,000. Rounds of eight make about as many writes as before, and more writes have lost on real machines twice.

A shard that has nothing to fire but what [may wait](room-for-late-workers.md) counts as idle here. Otherwise a live owner's packets would wait for its correlator's backlog.

The hop from subband to assembler has rounds of one, so its wait does not add to the corner turn's. The prototype also capped the gap for output. That was left out, since the gap follows the rate of puts, which rounds lower.

## Not known

All packers now send 3.8 GB within some tens of milliseconds, each beginning with the same reader. Loopback cannot show what that costs machines that also listen.
