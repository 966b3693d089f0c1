# One damaged object kept `dawn` from writing the other products

- **Found by:** A model tester, as a lead from reading the code.
- **How it showed:** With one object of a dump damaged, `dawn` stopped the night, exited 1, and wrote no beams and no UVH5. A damaged beam cost the UVH5.
- **Cause:** The products were written in turn, and the first error ended the command.
- **Fix:** Each product, each batch of raw sinks, each beam and each UVH5 file is tried by itself. The errors are reported at the end, with exit 1.
- **Test:** `tests/bugs/operator/dawn_gives_up_at_one_damaged_object.py`.
- **Cost and limits:** After a failure among the beams, all are written again one by one. If the store goes away, each step waits for it in turn. A damaged object of visibilities still costs its whole UVH5 file; `kahn-products uvh5 --start --stop` gives the rest.
