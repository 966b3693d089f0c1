# Streams that outlive their connections

## Problem

A worker's link was one TCP connection. A reset counted as a death, a silent connection stopped its job for 16 s, and the only cure was to replace a worker.
With one pair in 200 unable to hear each other, a live night saved nothing until the repair. The sockets also misled:

- a cut of 3.6 s ended a control link, since TCP's next resend came after the 5 s limit;
- `TCP_USER_TIMEOUT` ended a connection whose live peer was not reading, and the path was blamed;
- the simulator broke links after 3 and 5 s, where workers waited 60 and 16.

## Decision

Tokens, heartbeats, floors and holders' calls go over [one kind of stream](../../crates/transport/src/resumable/mod.rs). Every record names its offset, so a new
path needs no agreement on where to start, and either end may dial. The sender keeps the very buffers that it wrote, until the far program has read them.

| question | choice | what lost |
| --- | --- | --- |
| what is silence? | the kernel's count of acknowledged bytes stands still for 300 ms, and the window is not full | the program's own acknowledgements: every frozen or busy peer would be dialled. Only relayed paths use them, since a frozen relay's kernel still answers |
| what is death? | a broken connection and then a refusal, or "no such stream" from the address | a refusal alone: a firewall that stops only new connections would end a stream over one hiccup. A FIN alone: proxies send those |
| memory | a 32nd of `--memory` for all streams. One that finds no room forgets, and a break then ends it as before | waiting for room, which would add a wait that the detector cannot see. Forgetting the heaviest needs a search under every stream's lock |
| loopback | keeps nothing | keeping would cost memory where connections do not break |
| time | counted in looks | a clock: a process that was held up would blame its peers |
| a peer that never reads | its stream ends after a minute, long after its replacement | never: what waited for it would stay in memory for good |
| clients | their streams end with the connection | nobody can dial them, and `drain` learns of an exit by the closing |
| QUIC | not tried | migration moves only a client's address, and the lanes' own polling would have to go |

`DIAL_TIMEOUT` and the loop around a first connection stay. A stream has no identity until that has opened, and I had no measurement to shorten its minute by.

## Cost

`bench/streams.py`: 32 workers on ten cores of a busy machine, all to all over TLS, with ten tokens of 16 KiB a second on each link. Release builds, by turns.

| build | CPU-seconds, before | after |
| --- | --- | --- |
| a task for each stream | 21.2, 21.5, 16.9 | 27.0, 21.2, 19.6 |
| **one task for all** | 17.4, 17.5, 17.3 | 18.6, 19.7, 20.4 |
| the same, 24 workers each, both at once so that they share the noise | 18.7, 20.2, 18.4 | 19.9, 22.0, 19.1 |

So the aim of no measurable cost is missed. This job does nothing but send, and side by side it takes 4 to 9% more, or about 5 ms a second for a worker of 23 peers.
A worker's peak grew by 4 to 8 MiB. A killed worker was noticed in 6 to 20 ms, against 6 to 15. What is left is not traced. Sounding each path a third as often,
by the kernel's time since its last answer, and one stream for each pair, are the next things to try.

I guessed that asking the kernel would be the cost. The first was waking: a stream's task rested when all was answered, so each write woke the I/O thread, whose share doubled.
Acknowledgements also ride less often than planned, since two workers that dial at once each send on their own stream. So a lone one waits 4 s or 256 KiB, and not 1 s.

Kept bytes are outside the budget, since they are only a cache: the gauge sees them, and all are forgotten when it reaches its ceiling, a 32nd below `--memory`.
Three workers that filled each other with backlogs over TLS, in tokens of 2 KiB to 1 MiB, peaked at 124 of 128 MiB and 250 of 256. Before, that was 123 and 246.

In one live night of 28 workers, 11,054 connections were reset in 35 s. That added 0.23 s of lag, replaced no worker and lost no sample.

## Starved machines

16 workers for 20 s, of which 15 are held up as the 15 worst of 202 recorded machines were. One run each.

| meanwhile | build | dials | new paths | recoveries |
| --- | --- | --- | --- | --- |
| their kernels answer | streams | 8 | 0 | 0 |
| their packets are lost too | before | 166 | | 6 |
| | streams | 1,152 | 129 | 1 |
| | with relays | 6,023 | 287 | 1 |

A dial is only a SYN. The old path is sounded again before any handshake, which spared most of them. Real hosts delay packets and seldom lose them, so the last rows are a bound.

## On 400 workers

Two runs of 22 and 46 s logged at most 64 and 5 ends taking a new path, so there was no storm. Their 40,000 other lines are dials that were refused as the workers were ended.

In another run, a stream between two live workers ended 3.6 s after a restart, and the job restarted again. Its logs do not say why. I then found two ways in which
seeking a path could itself end a stream, and the simulation shows both. Either fits, and neither is proved to have been the cause.

- The offer overtook the stream's opening, which was still on the silent path, and was told "no such stream". That answer now counts only if the far end had been heard, or the path had broken.
- A stream forgot bytes for lack of room while an offer was under way, and then had to leave its path. It now keeps them for 6 s after any offer, beyond the allowance, unless memory is cramped.

## Relays

At first up to five members were asked in turn, beside the direct dial, and only behind a switch. With a tenth of the pairs silent that added 0.74 s of lag, and 1.15 s where they dropped only large packets.
[Relays by default](relays.md) replaced it.
