"""One listed source fades in mid-night, alone or just as much as another brightens. No antenna changes, so the visibilities
keep their weight, and are those of the true sky. The control is a steady sky."""

from _fading import kept_share_and_error
from _science import verdict

assert kept_share_and_error(0.12)[0] > 0.9, "the control failed"
outcomes = [kept_share_and_error(0.04, main_flux) for main_flux in (0.3, 0.38)]
verdict(
    any(kept < 0.9 or error > 0.09 for kept, error in outcomes)
    and f"unflagged shares and errors: {outcomes}",
    "they have weight, and are right",
)
