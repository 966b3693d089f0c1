# Channelized packets

**The problem.** Tried as an observatory would, kahn dropped SNAP2 packets, ignored spead2's heaps, and refused 96 channels. Nearly all arrays send spectra.
The journal and its clocks are the most delicate code here, and know only one thing: a stream of byte pairs for each station, at a whole rate, in frames.

**The choice.** Make spectra such a stream, before the journal sees them. `kahn-journal`'s rules did not change at all.

```text
datagram ─ Format ─► packet ─ Gatherer ─► frames of each input ─ journal ─► unpacker ─► rfi_filter ...
```

The layouts are from katgpucbf's `doc/data_interfaces.rst`, `fgpu/send.py` and its 4-bit packing; the LWA352 F-engine's manual; Bifrost's `snap2.hpp`; and baseband.
All three formats turn out to be `[tile][channel][spectrum][input]`, so a decoder only says where a payload belongs, and copies nothing.

## Options

Only the chosen ones were built, except where a figure is given. The others' costs are reckoned.

| question | chosen | against |
| --- | --- | --- |
| what is a station? | one input | a board would need no turning in the listener, but all of its 64 inputs' first stages would fall on one owner, at 294 MB/s, over the limit of a block |
| a frame for each input of a packet? | no: up to 16 KB of each is gathered first | a SNAP2 packet would be 64 frames of 96 bytes, each with 192 bytes of bookkeeping |
| a sheet with a packet missing | gives the runs that it has, after 10 ms | dropping it whole, as short VDIF frames are, makes a gap of packets that another listener heard. With 85 packets to a sheet (8 KB) and 1% lost at each of three listeners, that is 19% of the data, and not one in a million |
| order in the stream | the packets' own tiles | in `[spectrum][channel]`, one lost SPEAD packet is 256 gaps |
| 4 bits | stay packed | 8+8 would double the disks and the holders' traffic, and OVRO-LWA's 3,072 channels would pass the limit of 80 MB/s |
| a gap | no value is written as zeros | a run of 32 zeros, as for samples, cannot tell which channel ends a gap. One in 40 of 4-bit values are zero |
| rates like 23,925.78125 Hz | padding, until a second has whole pairs | a fraction in `Rate` would reach every clock rule. Multiples of 64 channels need none; 100 of those channels take 128 |
| a night's start | the binding skips to the next tile | carrying the rest of a tile from token to token costs a block of lag, and of state |
| a repeat | is known by its CRC, and dropped | it would be cut otherwise than the first, and pass for a clock's step. Dropping by position alone would hide real steps |
| the stored map | keeps its bytes, with the spectra beside it in records, snapshots and memos | postcard cannot add a field in the middle |

## Wrong guesses

- The first 4-bit code gave up `-8i`, since F-engines saturate at 7. baseband does not, and 18% of the visibilities differed from NumPy's. Now `-8 - 8i` is given up, which noise of deviation 2.5 gives twice in a million.
- An odd first channel put a pair of bytes in two packets, so that reordering would have lost both. The stream now starts one channel earlier.
- The manual counts a SNAP2's `seq` from its `sync_time`, but OVRO-LWA's own pipeline takes it to be from 1970. So the array file can overrule the packets.
- A SPEAD heap's size does not tell 4 bits from 8. Without `heap`'s channels, a wrong `bits` would have been believed.
- A job could start before the map's `spectra` had changed, and saved the old channels as the new. A tester (a model) found it. The log now has that date.
- That date took it that every listener follows within 1.5 s. One that was cut off from etcd went on with the old channels, and a whole night was saved wrong (`cut_off_listener_keeps_the_old_channels`).
  Now the log says that a change is under way, and `map` logs its date once each listener has answered with the new map, or refuses connections. So a `map` that is interrupted leaves jobs refused.
  Marking each block with its map would need no wait, but changes the disks' format. A listener that the same change drops is not asked.
- A packet with a wrong time inside its own sheet was taken, and the right one then lost to it: 15 times in 48. Mostly the gap in its own place hid that from the weights. Now two packets for one place leave a gap, and a sheet whose end came early waits.
  Choosing by their order would save one spectrum, and be wrong after reordering.
- With under four channels, the RFI reporter declared no tokens, and failed.

## Cost

`bench/spectra.py`, on a crowded virtual Zen 5 with disks in memory. Figures are nanoseconds of CPU for a byte of packets: in the listener's thread, and in all of three holders.
Here 64 inputs send 4.6 MB/s each, which is one OVRO-LWA board. The formats took turns.

| format | listening, with sheets of 8 KB | in all |
| --- | --- | --- |
| samples, as before | 1.25, 1.28, 1.26, 1.62 | 6.5, 6.5, 7.4, 8.7 |
| SPEAD | 0.93, 1.00, 1.11, 2.22 | 6.3, 6.3, 7.6, 9.4 |
| SNAP2 | 1.43, 1.52, 1.56 | 6.9, 7.5, 8.5 |
| VDIF | 1.29, 1.73, 2.63, 2.69 | 6.8, 6.8, 8.3, 9.5 |

In SNAP2's listener, turning took 13%, and recoding 4%; much of the rest goes by frames. So sheets are now 16 KB, and a VDIF packet of whole spectra needs no sheet or checksum.
After both changes, in one run each at half that rate on two cores, listening took 1.11 for samples, 1.12 for SPEAD, 1.18 for VDIF and 1.46 for SNAP2; in all, 6.0, 5.9, 6.1 and 6.3.
So VDIF has caught up, **SNAP2 still costs more than samples,** and the longer sheets show no gain that can be told from the noise. A byte of SNAP2 has twice the values.

With 352 antennas of two polarisations and 96 channels, at a twelfth of OVRO-LWA's rate, 11 workers on ten cores finished a night 1.3 s after its sky, with no gap.
At so low a rate a sheet's 8 ms are only 1.5 KB, and listening took 6.9 ns against 4.6 for samples; in all, 26 against 24. Each is one run.
**Four workers, at an eighth of the rate, collapsed:** holders stopped answering, and the night had gaps. Each held 528 inputs, and a holder's work goes by blocks, on one thread. That is the likely cause, for samples too, but it was not shown.

## Not done

No real F-engine has been tried. The sky judges clocks by the same fringe as for samples, which in spectra shows only where a baseline's phase is nearly flat across the band; otherwise arrivals decide. That is reasoned, not measured.
`kahn dump` and VDIF exports refuse spectra, and a network of one's own cannot read them.
