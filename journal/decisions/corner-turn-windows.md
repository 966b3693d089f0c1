# The corner turn's windows

## The problem

A live night of 1,200 antennas used under half of its 800 cores, yet made good a delay at only 1.1 to 1.3 times real time. In [an earlier night](../measurements/lives-at-full-size.md) the queues before the packers were full,
and the slowest beamformer was 1.7 s behind the mean packer.

A packer's window for a channel held 21 blocks, which is 2.2 s. A write gathers up to 12 of them, and credit returns for half a window. So, by the code, one reader that is a second late stops every packer.
Windows [widen](slack.md#windows) only while three quarters of the discretionary memory are free, and by reckoning a packer's three dump queues take half. A bare program had made 0.97, 1.67 and 2.09 times real time with windows of 8, 24 and 64 blocks,
though with larger writes too.

## The changes, both taken back

They are af42817e and a473954d. Neither showed a gain, and the one full-size night that had them [fell behind](../measurements/beside-the-release.md), as [later nights without them](../measurements/why-the-night-fell-behind.md) did.

- **A port starts with room for up to 48 tokens,** and not 20, as far as the same eighth of a worker's memory allows. A worker of 2 GiB with a packer and a channel has room for about 30, by reckoning.
  My first version asked for 48 outright, which would have cut that worker's other queues down to the same 200 kB. 64 would let the channels' queues hold 40 GB, which a checkpoint's markers must cross.
- **Each worker writes to its peers in an order of its own.** All packers follow the antennas' clock, and all began with the same reader. This follows from the code, and **its gain was not measured:** loopback has no link to overfill.

## Writes, counted

This is `bench/beam_lag.py` for 30 s, with 24 packers of one antenna and 8 beams on 64 workers, on an idle 32-core machine. A throwaway build counted writes by what they held, and gave
the corner turn the full array's waits and windows. Each row is one run, and all saved the same bytes.

| window, in blocks | a release waits for company | writes a second with only credit, releases or probes, from beamformers' workers | median lag, s |
| --- | --- | --- | --- |
| 21 | 1 s | 905 | 1.42 |
| **48** | **1 s** | 814 | 1.50 |
| 48 | 2 s | 658 | 1.43 |

So about as many writes go back as bring tokens, which were 1,000 to 1,100. Nearly every credit already travels with a release. The wider window saves a tenth of them, and no lag while no reader is late.
The longer wait was not kept, since it would make every floor upstream a second older.

## What floors cost

These are one night each of 60 s, on the same 400 machines, before these changes. Floors and kept tokens are the main difference, but not the only one.

| | with floors | d23b0ef |
| --- | --- | --- |
| cores of the workers; of their machines | 94; 371 | 80; 338 |
| GB sent a second | 6.6 | 5.1 |
| median lag | 3.85 s | 3.02 s |

Halving the floors' rate should save about 15 of the machines' cores. It was not done, since a channel's new life would then be sent 4 s of its input again, and not 2.

## Wrong guesses

I put the creeping lag down to windows and to small messages. The nights' events showed a plainer cause: two dump queues of 1,200 had no [loan](loans.md), and set the pace.

The wider window **gained no lag that could be measured** on one machine, even with one worker after another stopped for 0.6 s. The median was 1.73, 1.71 and 1.78 s with 21 blocks, and 1.75, 1.79 and 1.73 with 30.
It rests on the bare program's figures alone.

## Waits that end together: not kept, and the next thing to try

Above, beamformers wrote 1.0 s after packers, which is the whole of the longest wait: some packer always holds a block for all of it. So a throwaway build ended every wait of a second at the clock's next whole second,
in `Flush::schedule`. These ran by turns, as above, with windows of 30 blocks, and saved the same bytes.

| waits end | median lag, s | slowest 1% | all writes a second |
| --- | --- | --- | --- |
| a second after they began | 1.43, 1.43, 1.44 | 1.96, 1.75, 1.64 | 4,702, 4,467, 4,774 |
| at whole seconds | 0.98, 0.95, 0.97 | 1.45, 1.66, 1.46 | 3,766, 3,575, 3,746 |

The narrow channels' writes halve. But the full array would send 4.6 GB at one instant, from machines that drop antennas' frames when they are full. Loopback cannot show that, and
[the last change of this rule](own-waits.md) won here and lost there. It needs a run on separate machines first, and the job's clock in place of the date.
