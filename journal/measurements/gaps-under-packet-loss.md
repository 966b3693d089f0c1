# Which frames become gaps under packet loss

**Questions.** [An earlier night](long-nights.md#what-is-not-settled) with 1% loss had three gaps of one frame. Had a listener heard them? And why did another print "cat --follow differs"?

Three nights ran once each, on five cores of a busy machine: six antennas of 80 frames a second, one of them dead from the fifth second, seven workers, three members of etcd and MinIO.
Faults were drawn at random: kills, freezes, reboots, partitions, drains, lossy links, and stores that were away. A tap recorded each packet as it was sent, and again if it got through to a listener's machine.
It missed none, and its count of sent packets equalled the kernel's. No socket overflowed. The scripts were made for the occasion.

| | b5013e1e | b5013e1e | f347012e's listeners |
| --- | --- | --- | --- |
| loss at each listener | 1% | 1% | 5% |
| seconds, and faults | 420, 20 | 400, 17 | 360, 20 |
| frames of the live antennas | 168,000 | 160,000 | 144,000 |
| gaps among them | 27 | 0 | 255 |
| that reached no listener's machine | 26 | 0 | 134 |
| that reached only those of killed workers | 0 | 0 | 117 |
| or of workers started at most 60 ms before | 1 | 0 | 1 |
| that only listeners got which were killed within 0.5 s | 0 | 0 | 3 |
| any other | 0 | 0 | 0 |

All three finished by themselves, and every sink had the bytes of `kahn reference` with the same gaps.

## Single frames

**No frame that reached a listener which lived on was a gap.** At 1%, chance takes one frame in a million from three listeners, one in 10,000 from two, and one in 100 from one.
The first night's 26 all fell while two machines were away, and about 3,000 frames had one listener: 30 were to be expected.
The earlier three were not recorded, so chance is only their likely cause. It would take 30,000 frames with one listener down, which is about 45 s of four antennas at that night's 160 frames a second.

**Three frames that did arrive were lost.** All who got them were killed 0.24 to 0.42 s later, and stayed away for 7 s or more. [The fault model](../../docs/promises.md#antennas) allows that.

## `cat --follow`

**The check was wrong.** For an unfinished night it compared what had been followed with an export, while the job was still saving. That night's record shows the follower getting bytes after the export had ended.
Its bytes are gone, so they could not be compared again.

Here the follower was ahead of 17 of 22 exports that were made in mid-night, each of which that check would have called different. All 22 were prefixes of the reference, and all that was followed, 95 MB, equalled the final output.

## Waits

The script's bounds on time were passed three times. The first night stood for 13.4 s (10) while two of three listeners were cut off, which is [the wait for frames that they may have heard](../../docs/live.md#when-a-night-waits-for-a-listener), by the look of it.
The second stood for 6 and 9 s (5) with no fault, while the machine's load was over 300. Neither was traced.
