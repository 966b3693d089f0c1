# Playing damaged VDIF

**Problem.** The reader believed every header. A junk first frame refused the file, a swapped pair failed the job, and an invalid
frame with a stale time moved every sample by two seconds with exit 0. Any cure must keep two things: a restored process reads
what it would have read before, from a few integers of state; and opening a night's file does not read it all.

## Which frame gets a slot

| Option | Verdict |
| --- | --- |
| Index all headers, and keep the longest rising chain | Not built. It is the best judge, but reads 27 million headers of a 12-hour file at every restore |
| A window in which the first, or the last, claim wins | Not built. A frame that is stamped 3 too high comes before the right one, and one that is 3 too low comes after it, so either rule displaces one |
| Judge only the frames that skip slots, by looking ahead | Chosen (bce6ca6). A frame that follows on costs nothing more |

A skip is believed unless later frames go back and carry on. The next 128 are looked at, and for a long skip also frames at
doubling distances, which finds the end of a clock fault of any length in about 20 reads. Frames that lose never take a slot from
one in order. They only fill empty slots nearby, and that is also how reordering is mended.

## Where a file starts and ends

Nothing follows the last frame to contradict it. So each end is approached from the middle, through frames at halving
distances, and a gap is believed only with enough frames beyond it. One stray frame can stretch a recording only by a gap of 8 frames.

The tests put nine kinds of damage and 16 clock errors, of up to 600 frames, at six places of a file. They leave out the
cases whose bytes are those of a real gap or a real repeat. They showed four wrong guesses:

- **Two agreeing headers make a format.** Headers repeat, so a view of them that is off by some bytes agrees with itself too, and
  claimed frames of 10,312 bytes in a file of 40-byte ones. A real frame has no header of its format within it.
- **The first frames tell the station.** 200 foreign frames at the start outvoted the file. Votes now come from all of it.
- **The frame with the median time is right.** A run at the start that is 5 s fast has the times of the file's middle. The median
  is now of time minus place.
- **The outermost believable frame has the extreme time.** If the clock steps back near the end, that frame lies before the step.

## Cost

GB of decoded samples for each CPU second, from 512 MiB in the page cache; median of 11 alternating runs, dev profile, on a loaded
AMD EPYC.

| | before | bce6ca6 | now |
| --- | --- | --- | --- |
| VDIF | 3.1 | 2.9 | 2.9 |
| DADA | 4.4 | 4.4 | 4.3 |
| VDIF with 1% of its frames missing | 4.6 | 0.6 | 1.7 |

The lossy file was written by another program, so its figures compare only with each other. At first every gap searched 256 frames each way,
twice. Now it searches 128 ahead once, and looks back only if a misplaced frame was passed. 1.7 GB/s is 340 antennas for a core.

## A file that is replaced

A saved position was applied to whatever file had the name, which spliced two scans. Inode and modification time differ between
workers' copies, so the identity is a checksum of the length and five places. It is pinned in the parameters when the job is
submitted, kept in the state, and computed again whenever the inode or change time moves. A change that keeps the length and misses all
five places is not seen.

## Not done

Fill pattern and junk have no times, so one firing scans to the end of a run of them, however long. Invalid frames that keep time
do not have this cost.
