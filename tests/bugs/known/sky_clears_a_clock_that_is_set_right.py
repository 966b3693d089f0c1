"""`clock_that_is_set_right_is_shut_out_for_good`, where the antennas see a common source.

With noise alone, a stepped clock sends the same packets: see `twins_have_the_same_packets` in the assembler's tests.
"""

from _skies import run_under_a_sky

run_under_a_sky("clock_that_is_set_right_is_shut_out_for_good")
