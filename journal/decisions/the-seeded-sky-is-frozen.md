# The seeded sky's bytes are those of eea22d7a

All speed work is compared with that commit. `crates/radio/tests/observation/frozen.txt` has the length and the CRC-32 of every stage of sinks, for six nights of 4 to 130
antennas, 64 to 1,024 channels, one and two polarisations, and five seeds. The manifest is left out, as it may gain fields.

Each of those nights was also run by d23b0ef's release build, and the files compared:

| sink | differs | why |
| --- | --- | --- |
| `gain_bounds` | is new | what each integration measured of its gains |
| `weights_*` | in two of six | a fixed tolerance, in place of the forecast error |
| `manifest` | in all | its version is 2 |
| all others | in none | |

Other nights may also differ in `candidates`, if a pulse is doubtful. If gains are doubted while fits are ignored, they differ in `gain_quality`, and may in the beams and what follows them.

**The work is no smaller.** Every sample goes through the same kernels, and no stage skips data by its weight. There is one more sink, of 4 bytes
for each gain, and each pulse is measured once more. Only a spoilt fit does less: it ranks its antennas once, where it could twice.

The benchmarks store no digests: they compare runs with each other. One that was printed before this commit will differ.
