# Very short live frames became gaps

**Found by** a review of the known limits (by a model).

**How it showed.** An antenna whose frames had under 64 complex or 128 real samples was all gaps.

**Cause.** They were refused. Holding one costs 192 bytes more than its samples, a real one's conversion adds a sample's power of noise, and a hole of under 32 samples keeps its weight.

**Fix.** `packets/bundles.rs` joins them by their numbers, up to that length, before they are converted or held. Just taking them would have met all three troubles.

**Test.** `the_shortest_frames_are_joined_in_any_order_and_a_lost_one_costs_only_its_bundle`, `tests/bugs/holders/tiny_packets_are_dropped.py`.

**Cost.** A bundle is lost unless one listener hears all of it.
