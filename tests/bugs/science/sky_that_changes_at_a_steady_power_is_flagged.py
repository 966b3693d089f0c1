"""One source fades just as much as another brightens. No antenna changes, so the visibilities must keep their weight.
The control is the same fade alone."""

from _fading import kept_share
from _science import verdict

assert kept_share(0.04) > 0.9, "the control failed"
kept = kept_share(0.04, main_flux=0.38)
verdict(kept < 0.8 and f"{1 - kept:.0%} of sound baselines are flagged", "they keep their weight")
