# Checks that changed with calibration under diffuse emission

| check | change | why |
| --- | --- | --- |
| the model in `tests/science/model` | It weighs baselines as the solver does, for nights of an array file | The solver's rule changed. No tolerance did |
| `seeded_share`, in the solver's tests | It runs the seeded sky's rules, and the other scenes the newest | The seeded sky keeps the earlier ones |

**A second model's verdict,** from the diff: as strict, since no limit, seed or workload changed. On its own arrays and skies, errors were 0.2 to 0.5 of their bounds while the listed sources were right.
Filled discs with no baseline over twenty wavelengths fell short of 90% with weight: 0.34 to 0.93 for 64 antennas, and 0.84 to 0.99 for 96.
