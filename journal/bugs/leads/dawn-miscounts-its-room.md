# `dawn` stopped a night whose products did not fit

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** It reckoned 126 MB for a backlog that gave 483 MB. After freeing, it asked for ten times too much.

**Cause:** It counted only Stokes I, and took freed integrations for unsaved ones.

**Fix:** It counts all four, and not the freed ones.

**Test:** `leads/dawn_stops_a_polarised_night_whose_backlog_does_not_fit`.

**Cost:** None.
