"""The fainter of two listed sources fades to a third in mid-night. No antenna changes, so the gains stay right, and the
visibilities are those of the sky. They must keep their weight. The control is the same night with a steady source."""

from _fading import kept_share_and_error
from _science import verdict

assert kept_share_and_error(0.12)[0] > 0.9, "the control failed"
kept, _ = kept_share_and_error(0.04)
verdict(
    kept < 0.8 and f"{1 - kept:.0%} of sound baselines are flagged",
    "a source that fades is no antenna's fault",
)
