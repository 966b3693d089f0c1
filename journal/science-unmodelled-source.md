# A source that the model lacks leaves the stated errors small (not fixed)

**Found by** an independent tester (a model): with an unlisted source of half the calibrator's flux, gains were off by 27% with a stated error of 2.6%.
The likely cause is that the misfit is averaged down as noise, though it is the same in every integration.
`tests/bugs/science/unmodelled_source_leaves_errors_small.py` shows it.
