"""`route_that_returns_slower_loses_the_antenna`, where the antennas see a common source.

With noise alone, a stepped clock sends the same packets: see `twins_have_the_same_packets` in the assembler's tests.
"""

from _skies import run_under_a_sky

run_under_a_sky("route_that_returns_slower_loses_the_antenna")
