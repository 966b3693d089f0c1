"""`sender_that_falls_behind_across_a_drop_loses_timely_frames`, where the antennas see a common source.

With noise alone, a stepped clock sends the same packets: see the assembler's `tests/twins.rs`.
"""

from _skies import run_under_a_sky

run_under_a_sky("sender_that_falls_behind_across_a_drop_loses_timely_frames")
