# A live night with slack and streams that resume

## The questions

[The last cluster](full-size-with-slack.md) ran only generators. One machine has no hosts that drop packets unevenly or withhold cores, so it cannot answer these, of 68b224c4:

1. Now that the store's storms have stopped, what holds a live night back? Do holders still change by the thousand, and which packets pass for a stepped clock?
2. What share of the array do such hosts carry?
3. Do relays make a storm of handshakes on machines that are really starved, and has the false "cannot reach" gone?

That needs the last shape, and 32 senders.

## The answers

**The whole array ran live to its end, 5 s behind, and half of it met the floors.** The lag comes from the input of a few machines, and not from computing.
Each column is one run, in this order, on virtual Zen 4 machines. The bytes were not checked.

|  | 1,200 antennas | the same, with relays | 600 antennas |
| --- | --- | --- | --- |
| workers; seconds of sky; pace | 400; 41.0; 1 | 400; 41.0; 1 | 400; 41.0; 1 |
| it took | **48.5 s** | **54.7 s** | **45.4 s** |
| digest | 42dd8d75d8e64f44 | 21357f718a91cf7e | 474885d74f16f933 |
| recoveries and moves | lives 1, whole restarts 0 | lives 0, whole restarts 0 | lives 0, whole restarts 0 |
| the first beam | 4.2 s | 3.8 s | 2.2 s |
| lag of beams: median; slowest 1% | 4.96; 6.85 s, of 391 | 11.87; 14.81 s, of 391 | 1.62; 3.35 s, of 391 |
| its median in each fifth | 4.2, 5.3, 4.5, 4.6, 5.4 | 4.9, 9.4, 11.9, 14.2, 12.7 | 1.5, 1.9, 1.5, 1.5, 1.8 |
| the workers' limit | 7.1 s | 7.0 s | 3.0 s |
| the store's limit, at its best three seconds' rate | 8.6 s | 10.6 s | 10.4 s |
| GB saved; sent to the store | 11.0; 14.6 | 11.0; 13.0 | 4.1; 4.7 |
| the store's cores | 11.9 | 10.7 | 4.6 |
| begun: half, 90%, last machine | 3.2, 4.2, 5.7 s | 3.4, 4.3, 5.0 s | 2.4, 3.0, 3.5 s |
| half computed | 24.0, 25.0, 28.8 s | 29.7, 31.4, 32.5 s | 22.2, 23.2, 24.3 s |
| computed | 45.1, 45.2, 46.0 s | 52.4, 52.8, 53.6 s | 44.1, 44.7, 45.3 s |
| sent, by then to the store | 44.9, 45.5, 47.1 s | 52.4, 53.4, 54.2 s | 43.3, 45.1, 45.3 s |
| up to the 90%: computing | 7.2% | 6.4% | 3.4% |
| up to the 90%: kahn's sockets | 6.3% | 5.5% | 3.1% |
| up to the 90%: kahn's other threads | 0.9% | 0.8% | 0.7% |
| up to the 90%: outside kahn | 29.1% | 26.5% | 18.7% |
| up to the 90%: disks | 5.4% | 5.1% | 1.8% |
| up to the 90%: withheld by the hosts | 3.6% | 3.6% | 4.3% |
| up to the 90%: idle | 47.4% | 52.0% | 68.0% |
| the last tenth; all: share of their CPU given | 89%; 94% | 91%; 93% | 84%; 89% |
| the last tenth; all: seconds computed | 15.3; 12.9 | 16.3; 13.4 | 5.9; 6.0 |
| a worker's peak memory | 999 MiB | 1088 MiB | 575 MiB |
| the sinks waited for | input 47%, holder 31%, network 9%, store 7%, cpu 6% | input 46%, holder 29%, store 10%, network 10%, cpu 5% | input 74%, holder 9%, network 8%, store 6%, cpu 2% |
| of waits for workers, for the tenth that was slowest just then | 34% | 39% | 4% |
| a plain put of 256 kB: median; slowest 1% | 0.03; 0.49 s, of 224 | 0.03; 0.35 s, of 254 | 0.03; 0.33 s, of 196 |
| `status` with `workers` | 3.56; 5.75 s, of 15; 0 failed | 3.31; 4.86 s, of 17; 0 failed | 3.27; 3.82 s, of 13; 0 failed |

1. **A few listeners set the lag.** In the first run the mean antenna was written after 0.6 s, and the slowest after 3.4 s throughout. Holders changed about 375 times after the start, against 2,015 at fbd7538b.
   36 warnings took packets for a stepped clock, and 10 for another sample rate. Neither was so.
2. **Gaps were 3.8% and 5.0% at full size, and 0.6% at half.** They follow the senders: in the first run 7 of the 32 had under 0.05%, and one whose host withheld 1.7 of its 4 cores had 26%. So the senders' machines probably dropped most of them.
3. **No worker was said to be silent or out of reach.** With relays, streams took 56 new paths, at most 16 in a second, and 2,657 handshakes were abandoned. Without them, at half the load, that was 2 and 975.
   The run with relays was the worst, and 36 of its 57 stalls were on puts, though plain puts were quick. One run does not show that relays caused that.
