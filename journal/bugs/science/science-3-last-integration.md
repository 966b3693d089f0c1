# An input that ended early spoilt the last integration

**Found by** an independent tester (a model).

**How it showed.** With one feed six blocks short, the last integration had a third of its flux, unflagged. At 64 channels a short recording did the same, and cost three blocks.

**Cause.** The other antennas' weights went on to the integration's end, and the products counted blocks by them. The length to which short recordings are filled was rounded down to a source's block.

**Fix.** A `block_counter` reads the first beam, and tells each `weight_mask` how many blocks an integration has. Passing that count through the correlator and the solver would have changed
tokens that users' stages read. A first try counted the search's deviations, which held a quiet night's weights back by 13 blocks; an existing test caught it. The products cut earlier nights' weights to the beam's length. Recordings are filled to the longest one's last whole block of the band.

**Test.** `weights_end_with_the_shortest_input`; `short_input_spoils_the_last_integration.py` and `short_recording_spoils_the_last_integration.py` in `tests/bugs/science`. The first also passes with the earlier binary and the new products.

**Cost.** Two more processes. `weight_mask` has version 2 and a third input.
