# Where the CPU goes

The aims were a key number of 1.15 times that of 6f42679e, and a live night within 1.4 times the CPU of generators. Unless it says otherwise, a
figure is from an idle Zen 3 with 32 virtual cores and AVX2 only, with `bench/observation.py --blocks 192 --seed 41`. Every such run saved the same bytes.

## The key number: missed

| MB/s a core, by turns | | | |
| --- | --- | --- | --- |
| 6f42679e | 54.7 | 53.3 | 53.9 |
| with [packets of nine](../decisions/packet-size.md) and [loans](../decisions/loans.md) | 56.8 | 56.9 | 58.8 |

That is 1.06. These are single runs of the newer build in a second sitting, which divide the gain only roughly:

| inputs in a packet | 3 | 9 | 19 | 38 | 9, on 8 workers of 4 threads |
| --- | --- | --- | --- | --- | --- |
| MB/s a core | 56.2 | 57.2 | 57.0 | 57.7 | 57.2 |
| CPU-seconds, by the host | 1,950 | 1,865 | 1,922 | 1,894 | 1,888 |

So packets give about 2% here, and larger ones no more. The other 3 to 4% are put down to loans, though other changes lie between the two commits.
I had expected a tenth from packets, but the runtime is too small a part with AVX2:

| share of the CPU, by `perf` | one polarisation | two, for 4 s of sky |
| --- | --- | --- |
| the correlator's loop | 60.1% | 69.5% |
| the antennas' four vector kernels, and the packer's copy | 13.5% | 7.1% |
| the beamformer's loop; all transposing and packing | 4.7%; 4.9% | 2.4%; 3.0% |
| `memmove`, mostly for the rings | 3.7% | 1.7% |
| the first touch of memory | 0.6% | 5.3% |
| all else; no function of the runtime has 0.5% | 12.5% | 11.0% |

Two polarisations made 30.0 MB/s a core, in 50 s. Their correlator takes 97 ms for a block, which is 4.06 times the 24 of one, so its 23 MB of sums cost nothing more.

The cores are idle for 12% of the run. Second by second that is 2 to 20% throughout, on all workers alike, with any size of packet, and also with four threads a
worker. Starting and ending are about a quarter of it. One worker uses a fifth of a core more than the rest. That is only the leader's work: in a later run of 75 s, every lane ran for 62 to 66 s.
In nearly every second some lane was full, and another at 45 to 85%. Even with no idle time the gain would be 1.2, and less if virtual cores share real ones.

I guessed that larger first queues would let the lanes run apart. With nine tenths of the discretionary memory, in place of an eighth of the room, the idle time rose from 10 to 18%,
and the key number fell from 52.2 to 49.8, in one run each. The first run on a fresh virtual machine spends a tenth of its time clearing pages, so it should be discarded.

## Listening

`bench/live_cpu.py`, one run each, in cores. Live and generated nights saved the same bytes.

| | generators | live | of that: packets; holders; disk; more input and output | ratio |
| --- | --- | --- | --- | --- |
| 24 antennas on 4 workers | 0.74 | 1.06 | 0.25; 0.07; 0.03; 0.03 | 1.44 |
| 18 of two polarisations on 6, packets of nine | 1.30 | 1.79 | 0.39; 0.11; 0.05; 0.05 | 1.38 |

Listening so adds 2.7 ns for each antenna byte on this CPU. Two fifths of the packets' thread are the copy into the block. On a Zen 5 that copy doesn't show,
and the thread is flat: the kernel has about two fifths, and no function of ours has over 7%.

| tried | result |
| --- | --- |
| streaming stores for that copy, again | alone on a Zen 5, 0.045 ns a byte against 0.035 for `memcpy`. Not kept, and not tried on the Zen 3 |
| a pause between reads while holders change | 72 antennas overloaded the disk, and holders were changed. Fenced holders answer at once, so sources asked in a tight loop. The holders' and the input threads took 6.6 cores and 49,000 wakes a second before, and 2.0 and 12,000 after, in one run each. What still spins there was not found |
| zeros at once for rows that are all padding | the slow path for them was about 8% of the stages' time with 24 antennas. The gain was not timed; the full array has no such rows |

Packing with AVX-512 was left as a prototype. At 0.11 ns a byte it would save under one of the live array's 79 cores.

## `map` at 4 KiB: missed

In one profile, making and summing the token took 38%. The four calls that take it from one queue and put it in the next took 29%, the firing loop 9%, and the scheduler and its clock 12%.
Twice the peer needs 30% less time, which is all of those calls. Short tokens avoid them by leasing a page of the queue. A lease for long ones was not built.
