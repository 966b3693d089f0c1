# The array file and the turning sky

**The problem.** A seeded array has no place or time, and its sky stands still. An observatory has surveyed positions, a
catalogue in J2000 coordinates, and a sky that turns: on a baseline of 1 km, a fringe can turn by a radian in under 5 s.
Every phase must also have the same bits on every machine, or a replay would differ.

These choices came with the stages (893ec73). No other was built.

| choice | why | price |
| --- | --- | --- |
| The file is read once, and what it says goes into the processes' parameters | the network alone defines the job, and no worker needs the file | each channel's beamformer and solver hold the positions, which makes a full-size network up to 41 MB |
| Coordinates become local unit vectors at `start`, by precession and mean sidereal time. Stages only turn those about the pole | a few lines on `libm`, with no tables of the Earth's rotation to fetch or to differ between machines | no nutation, aberration or refraction |
| Time is the count of blocks since `start` | no stage reads a clock | `start` must be right. A capture takes it as its own (16ecdb2), and `observe` refuses recordings with another date (see [band.md](band.md)) |
| Beams are steered every 8 blocks, and the sky model once an integration. The correlator stops no fringes | its sums stay exact integers | long baselines need a shorter integration |

## How far off the directions are

The beams that `observe --truth` gives on a build just before 40f638b, turned as the stages turn them, against astropy without refraction: 64 random
directions at each of 20 random sites and times from 2020 to 2024.

| | median | worst |
| --- | --- | --- |
| at the start | 18″ | 30″ |
| after an hour | 18″ | 30″ |
| after 12 hours | 18″ | 29″ |
| what leaving out precession would add, by astropy | 960″ | 1,255″ |

So turning one vector about a fixed pole adds nothing in a night, and precession is worth its lines. At 150 MHz, 30″ is at most 0.11 rad
across the seeded array's 234 m, and 0.46 rad across 1 km. Gains take up the part that the beams share with the sky model:
`tests/science/test_turning_sky.py` feeds a star with astropy's phases to baselines of over 1 km, and holds the gains' drift under 0.02 rad
and the beam's power to 5%. No real antenna has been calibrated.
