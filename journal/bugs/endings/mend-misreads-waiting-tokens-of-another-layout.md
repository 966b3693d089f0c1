# A mend misreads waiting tokens of another layout

- **Found by:** A model, while trying to break the fixes of stops and mends.
- **How it showed:** A record that waited behind a `gather` was read with its fields swapped. A waiting matrix of 2 by 3 was read as 3 by 2. Neither mend was refused.
- **Promise:** A mend is refused if waiting tokens become of another type.
- **Cause:** Where two types meet, `Flow::widen` leaves none, and `has_other_type_than` passes a channel that has none on either side. That also let `uint8` become `float64`. `written_element` leaves the shape out.
- **Suggested fix:** Keep the set of writers' layouts for each channel, with their shapes, and refuse if one of the old is gone.
- **Test:** `tests/bugs/endings/mend_misreads_waiting_tokens_of_another_layout.py`.
