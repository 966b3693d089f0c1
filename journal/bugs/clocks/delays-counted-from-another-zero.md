# Delays were counted from other antennas than were heard

Found by a tester (a model), twice. After a restart, new antennas with a longer route shut the old ones out. And stating an antenna's true delay shut it out, where its listener's other antennas had the same.

**Cause.** A listener counts delays from its middle antenna. A recalled delay was counted from the antennas of its last life, and a stated one from the whole array.

**Fix.** `route/zero.rs`. If none of the recalled antennas fits when first heard, their delays all move by what their middle one needs, so that a step among them still shows. That is refused if it would mean frames that come before the date. A stated delay may also count from the date.

**Tests.** `assembler/tests/zeros.rs`; `antennas/new_antennas_shut_the_old_ones_out_after_a_restart` and `antennas/true_route_delay_shuts_an_antenna_out`.

**Cost.** If a restarted listener hears only one recalled antenna, beside new ones, a step back of it in the meantime passes for their longer route.

**Left.** A second restart, before the old antennas have been heard beside the new, still mixes the two counts. Noting delays against the date was not taken: a date that is set across a restart would shut every antenna out.
