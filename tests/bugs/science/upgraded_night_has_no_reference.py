"""`observe --reference --changes` fails on the status of a night that df82f81 began. Right: it gives that night's sinks."""

from _upgraded import *

with upgraded_night(os.environ["OLD"]) as here:
    differing = differing_sinks(here)
    verdict(differing and f"its reference differs in {differing}", "it has a reference")
