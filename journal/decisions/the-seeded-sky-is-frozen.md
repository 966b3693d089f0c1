# The seeded sky's bytes are those of 6f42679e

All speed work is compared with that commit. `crates/radio/tests/observation/frozen.txt` has the length and the CRC-32 of every stage of sinks, for six nights of 4 to 130
antennas, 64 to 1,024 channels, one and two polarisations, and five seeds. The manifest is left out, as it may gain fields.

They are b4d1d3ef's but for one night's `candidates`, `verdicts` and `dump_*`. That night had missed its injected pulse beside an undispersed event, and [now confirms it](steps-are-subtracted.md) at 19 σ.
Only those three sinks can differ in other nights, and the search does a little more work.

Each of the nights was also run by the builds of b4d1d3ef and d23b0ef, and the files compared:

| sink | differs | why |
| --- | --- | --- |
| `gain_bounds` | is new | what each integration measured of its gains |
| `weights_*` | in two of six | a fixed tolerance, in place of the forecast error |
| `candidates` | in one of six | [the baseline stops at steps](a-baseline-stops-at-steps.md): as the first gains arrive, two unconfirmed events of 16 and 19 σ replace one of 39 σ |
| `manifest` | in all | its version is 2 |
| all others | in none | |

Other nights may also differ in `candidates`, if a pulse is doubtful, and in those and the dumps where a beam steps. If gains are doubted while fits are ignored, they differ in `gain_quality`, and may in the beams and what follows them.

**The work is no smaller.** Every sample goes through the same kernels, and no stage skips data by its weight. There is one more sink, of 4 bytes
for each gain, each pulse is measured once more, and the baseline also measures each block's edges. Only a spoilt fit does less: it ranks its antennas once, where it could twice.

The benchmarks store no digests: they compare runs with each other. One that was printed before this commit will differ.
