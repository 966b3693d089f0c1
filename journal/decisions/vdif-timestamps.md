# VDIF frames are placed by timestamp alone

**Problem.** At d23b0ef the reader paired each step back of a file's clock with a step forward, and counted the sample rate from frame numbers.
Five scripts showed it dropping or misplacing good frames, after a dozen fixes of the same kind. A wrong clock, a loss and a late frame can leave
the same bytes, so no pairing can be right.

**Chosen.** One pass over the headers gives an index of runs, or a refusal. Reading is a search in that index, and saves no cursor.

| option | outcome |
| --- | --- |
| Pair steps (d23b0ef) | An outside trial measured 780 misplaced frames after one lasting step back |
| Refuse every step back | Not built: it refuses any file from a network that reorders |
| Sort, and play if the whole file has no hole | Not built: one loss anywhere would refuse it, as it would the damaged night of `test_real_night.py` |
| Sort, and play if there is no hole among the tangled frames | A slow clock that lands at the very end of a gap passes (worked by hand; now a case in `timestamps.rs`) |
| **The same, with no hole beside them either** | Of 4,000 files with one to four close faults, 1,331 are refused, and 20 misplace frames. Each of those has a second fault that hides the step back. All 4,000 agree with a frame-by-frame model |

**Remedies are tried before they are offered,** by surveying again, since leaving frames out changes what their neighbours mean. The first leaves out
the shorter unbroken stretch. That is exactly the wrong run for a clock that comes back, if the run is the shorter. Where good and wrong runs were
equally long it chose the good ones, so it stays a suggestion, and the message says so.

**Wrong guesses.**

- "One odd frame between neighbours two slots apart is dropped" would drop both frames of a swap. It now needs the slot between to be unclaimed.
- A repeat was compared only with the first frame of its slot, so one bad header behind a mirrored port refused the file. The model found that.
- Repeats seemed harmless to play. But the repeat of a dropped frame then overwrote the true one. The model found that too.

**Costs.** A doubt in any thread refuses the whole file, which keeps its threads in step. A survey holds about 100 bytes for each break in the
order, so a file in which every frame is out of order takes about 1% of its size. A given rate that is too high by one frame a second passes for losses.
