# The Python package and the products

## Driving the binary

The package runs `kahn` and reads its pipes and JSON. A native extension was not built: it would need a Rust compiler or a
wheel for every platform, and would not know the kinds in a user's own binary. The price is a process for each call, about
7 ms, and one copy through a pipe.

`python/benchmark.py`, on six cores of a 32-core EPYC whose load average was over 150 from other work, so single figures
are rough. Output went to a local disk's page cache.

| what | small | plain command | large | plain command | peak memory |
| --- | --- | --- | --- | --- | --- |
| `Feeder.write`, 1 MB and 2 GB | 29 ms | 24 ms | 648 MB/s | 656 MB/s | 80 MiB |
| `Job.stream`, the same | 9 ms | 9 ms | 2,100 MB/s | 2,492 MB/s | 82 MiB |
| `Job.read`, the same | 16 ms | | 413 to 2,090 MB/s | | the array |
| filterbank, 26 MB (3 beams) and 120 MB (32) | 59 ms | 48 ms | 0.55 s | 0.15 s | 89 MiB |
| UVH5, 3.7 MB (24 antennas) and 2.95 GB (1,200) | 0.23 s | 0.06 s | 7.4 s | 1.9 s | 284 MiB |
| the picture, of the same | 0.7 s | | 1.9 s | | 757 MiB |

`Job.read` looked like a gap of five times. Into an array that had been touched before, it ran at 2 GB/s in four runs of
four, so the rest is the kernel finding fresh pages.

## The exports were the worst gap

At full size, written to memory (tmpfs), against `kahn export` of the same sinks:

| version | UVH5 (plain: 1.5 s) | 32 beams (plain: 0.15 s) |
| --- | --- | --- |
| one step after another (576d966) | 9.1 s | 1.66 s |
| four threads, the next integration fetched meanwhile, and a multiplication for the complex division; slabs of 1,024 baselines | 7.0 s | 0.49 s |
| 2,048 | 5.1 s | 0.57 s |
| **4,096** | 4.6 s | 0.50 s |
| 8,192 | 4.9 s | 0.46 s |

The profile of the first had four like parts: the export, reading it back, turning channel order into baseline order, and
HDF5's writes. The file is 1.67 times its input, because UVH5 wants a weight and a flag for each value, so 4.6 s is
1.07 GB/s written, and 2.3 s for an integration of 10 s.

- Visibilities pass through temporary files, since one `export` reads 256 sinks in one pass and the corner turn needs them
  all at once. The page cache holds them, and the process only a slab.
- A baseline's weight is a bit count of the AND of two antennas' block masks: 0.2 s an integration of 32 blocks.
- What is left of the beams' gap is the start of 32 commands, each of which loads a job of 14,235 processes. Batched
  exports would save that here, but would walk a night's history once for every batch, where a `cat` walks it once.
- UVH5 does pay that walk, three times for each full-size integration. It has not been measured on a history of hours.

## Conventions

- **Conjugation.** pyuvdata has `uvw = r_2 - r_1` and a phase of `+2 pi uvw . d`. Calling our `i` antenna 2 meets that with
  no change to the data, and keeps antenna 1 below antenna 2. At full size, before calibration, what pyuvdata read gave
  0.101, 0.050 and 0.025 at the three sources, and under 0.001 with the other sign.
- Generators share their geometry with the pipeline, so they could hide a shared mistake. One test makes its own samples
  from astropy's direction and plain delays over 600 m, feeds them live, and has pyuvdata phase them to the source.
- **Not phased.** The correlator stops no fringes, so `unprojected` is the truth, and phasing is left to the reader.
- **No astropy at run time.** It may download tables, and nothing here needs them: `lst_array` is optional in UVH5, and
  ERFA gives the beams' J2000 positions back to within an arcsecond.
- The manifest needed no new field. Its version fixes the two facts that it leaves out: the solutions' delay and the
  filter bank's.
- A running job's weights can lag its visibilities, which looks just like a short last integration. So one counts as short
  only when the shortest weights sink has ended.
- The feeder always passes `--keep-open`, and ends the stream with a second command. Otherwise a crash of the Python program
  would close the pipe and end the stream for good.

## What went wrong

- pip searched for over eight minutes for a pyuvdata that takes NumPy 2.4. Its numba does not, so the tests pin both.
- `blimpy` pins an old pyparsing that Matplotlib refuses, so `your` is the filterbank reader.
- In the first full-size picture the faintest source all but vanished: it was a few pixels of 1,024, averaged away. The
  picture now keeps the greatest pixel of each dot.
- The first test of the dispersion measure found 137 for 120. It divided by each channel's median, which is near 0 in a
  channel that is mostly flagged.
