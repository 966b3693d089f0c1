# Many antennas understate the gains' errors (not fixed)

**Found by** an independent tester (a model): with 60 antennas and a flux of 0.05, gains were off by 5.8% with a stated error of 2.2%.
The likely cause is that the fit takes the baselines' noises to be independent, though an antenna's noise times the source is common to its baselines.
`tests/bugs/science/many_antennas_understate_gain_errors.py` shows it.
