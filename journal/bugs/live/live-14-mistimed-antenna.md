# An antenna that was a second off was saved as good data

Found by an independent tester (a model). One of its listeners heard no other antenna, and so believed it.

**Cause.** One whole draft decided a block.

**Fix.** Listeners say which blocks' frames they refused for their time. A draft is dropped if more listeners refused it than have it.

**Test.** `a_listener_that_hears_no_other_antenna_is_outvoted_on_a_wrong_clock` in `crates/journal/src/sim/drills.rs`.

**Two such listeners** still outvoted the third. A listener's time now counts as confirmed if two antennas agree on it, or one and the date, and a confirmed side wins whatever its size.
`one_listener_with_a_confirmed_time_outvotes_two_that_hear_no_other_antenna` shows it.

**If none of its listeners hears another antenna,** only the date spoke against the clock, and a wrong date must make no gap. Such a listener now holds its frames for a second, and asks
the listeners of up to seven other antennas for their time. If most of those agree with its date, it drops its own antenna's frames and borrows the time. `a_wrong_clock_is_noticed_where_no_listener_hears_another`,
`a_wrong_date_makes_no_gap_where_no_listener_hears_another` and `tests/bugs/live/lone_antenna_with_a_wrong_clock_is_saved.py` show it.

**Cost.** A lone antenna's first second is only in memory for that second, if the date disagrees with it. For as long as it does, its listeners ask twice a second.

**Left.** With no other antenna at all, or with a wrong date as well, no two clocks agree, and nothing tells which is right.
