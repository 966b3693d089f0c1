# A mend misreads waiting tokens of another layout

- **Found by:** A model, while trying to break the fixes of stops and mends.
- **How it showed:** A record that waited behind a `gather` was read with its fields swapped. A waiting matrix of 2 by 3 was read as 3 by 2. Neither mend was refused.
- **Promise:** A mend is refused if waiting tokens become of another type.
- **Cause:** Where two types meet, `Flow::widen` leaves none, and `has_other_type_than` passes a channel that has none on either side. That also let `uint8` become `float64`. `written_element` leaves the shape out.
- **Fix:** `mend/layouts.rs` follows waiting tokens back, through the processes that pass them on, to each output that may have made them. One that stays must keep its type and layout. One that is gone needs a like one in its place, unless all are now plain bytes.
  A Python output stores a checksum of its dtype and shape as `layout`. That replaces the checksum in its element's name, which no release had. For an earlier release's stage it is read from the pickle, which is not run.
- **Cost:** More mends wait for an empty channel, such as one that removes a `gather`'s only input of some type. A mend declares each affected process once more.
- **Not covered:** An earlier release's port is not found in the pickle if an installed package's class declares it, or if its name has two layouts there. Only its element is then compared, until the stage's first mend. A Rust kind declares no shape.
- **Test:** `tests/bugs/endings/mend_misreads_waiting_tokens_of_another_layout.py`, and `python/tests/test_layouts.py`.
