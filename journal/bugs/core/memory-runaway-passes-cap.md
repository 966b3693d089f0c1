# A runaway firing could pass `--memory` on a busy machine

- **Found by:** The project's own test, which failed now and then.
- **How it showed:** `one_firing_cannot_pass_the_cap` reached 129 or 130 MiB of 128, in 2 runs of 12 beside a load.
- **Cause:** An allocation could be refused only by the thread that crossed the mark for the next look, and every other thread's
  look moved that mark on.
- **Fix:** A process that is past its limit looks for itself, every 64 KiB.
- **Test:** The same test, which then passed 40 of 40 beside a like load.
- **What failed, and what is left:** The first guess was the backtrace of the abort, but it failed without one too.
