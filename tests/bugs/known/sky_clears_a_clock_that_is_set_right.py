"""`clock_that_is_set_right_is_shut_out_for_good`, where the antennas see a common source.

With noise alone, a stepped clock sends the same packets: see the assembler's `tests/twins.rs`.
"""

from _skies import run_under_a_sky

run_under_a_sky("clock_that_is_set_right_is_shut_out_for_good")
