# Antennas with no given gain were in the first beams

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** A steady source was 18% too strong for two integrations.

**Cause:** Until the first solution, a beamformer summed every input.

**Fix:** Its `lacking` lists those to leave out until then.

**Test:** `leads/antennas_with_no_given_gain_are_in_the_first_beams`.

**Cost:** None.
