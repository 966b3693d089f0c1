# `held_from` named seconds that were gone

Found by an independent tester (a model).

- **How it showed:** After a spare had stood in, or a holder had copied history, a job from `held_from` paused for ever.
- **Cause:** It was the oldest block that any disk had, with holes after it or not.
- **Fix:** Each present holder gives the start of its unbroken run up to the present.
- **Test:** `tests/bugs/holders/held_from_names_seconds_that_are_gone.py`.
- **Cost:** A look at every seal for each `status`. The figure is later than it could be if only several disks together have a stretch.
