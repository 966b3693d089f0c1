"""One listed source fades in mid-night, just as much as another brightens. No antenna changes, so the visibilities are those
of the true sky, and should keep their weight. If the first only fades, they do."""

from _fading import kept_share_and_error
from _science import verdict

(alone, first_error), (kept, error) = (kept_share_and_error(0.04, main_flux) for main_flux in (0.3, 0.38))
assert alone > 0.9, "the control failed"
assert max(first_error, error) <= 0.09, "the visibilities are not kept"
verdict(kept < 0.9 and f"{1 - kept:.0%} of sound baselines are flagged", "they have weight")
