# Reading recordings so that a restore gives the same samples

**Problem.** A `recording` process may be restored anywhere, and must then write the very blocks that it wrote before.
In VDIF a sample's place in the file does not follow from its time: threads interleave in any order, and frames go
missing. The files that `baseband` ships show more: threads with wrong seconds (`sample_vlbi.vdif`), no stated rate
(three of six), and a DADA `FILE_SIZE` that counts the header in one file and not in the other.

## Finding the frame after a restore

| Option | Verdict |
| --- | --- |
| Index every frame at open | Not built. It reads every header of a 216 GB night (12 h at 5 MB/s) on each restore |
| Bisect on timestamps | Not built. It needs the file to be sorted across threads, and on a damaged file a seek could land elsewhere than reading in order did |
| Keep the frame index in the state, beside the sample | Chosen. Two integers, and a restored read is the same code as any other |

At first times had to rise within a thread, and a swapped or repeated frame failed the job. [Damaged recordings](damaged-recordings.md)
tells how that was lifted, with the same kind of state.

## How much to read at once

`recording time` on 512 MiB of 8+8-bit samples in the page cache, one thread of an AMD EPYC, median of five, changing only
`RUN_BYTES`:

| Run | VDIF, GB/s | DADA, GB/s |
| --- | --- | --- |
| 8 KiB (one frame) | 4.5 | 5.8 |
| **128 KiB** | 5.9 | 8.8 |
| 1 MiB | 4.7 | 8.7 |

A run longer than a block reads frames that the next block reads again. The file is opened for each block, which these
figures include, so 1,200 recordings in one OS process hold no descriptors.

## Blocks and frames do not divide

A second must be a whole number of frames, and gcd(2,500,000, 262,144) is 32. Frames that divide a block would be a third
header. So frames have 4,000 samples, the last is padded with zeros, and the kind leaves out a short last block that holds
only zeros. Dropping every short block would have been simpler, but would play nothing of the shipped recordings.

## 8-bit codes

VDIF's 256 codes are symmetric about 127.5, which no `i8` holds. Code minus 128 is exact both ways and keeps zero, which
gaps need. It puts an offset of half a step into the centre channel of a real recording, which the channelizer
[takes out](band.md#the-half-step).

## Wrong guess

DADA was first told from VDIF by printable ASCII at the start, which refused a header that began with a comment in UTF-8.
The test is now the absence of control bytes: the length field of a VDIF frame of up to 1 MiB always holds one.

The mutation test ran 500,000 seeds with no panic and no peak of 2 MiB.

## No assumed rate, and real packets

A VDIF file that stays within one second and states no rate was taken to be 2.5 MS/s, with a warning. Now whatever needs its rate refuses it.

A real-valued packet is converted by itself. Using its neighbours would make the bytes depend on which packets a listener had heard, and journalling real samples would make every reader know of
them. The filter's missing taps cost about one sample's power a frame: a tone sent through a capture in frames of 8,000 kept 99.98% of its power in its own bin.

Counts of damaged frames were to leave the `recording` kind on a second port. But a source's position is the sum over its ports, so it would no longer stop in step with other sources. `observe --survey` reads
the files instead.
