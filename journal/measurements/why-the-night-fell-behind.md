# Why the long night fell behind

**The questions.** [One full-size night](beside-the-release.md#the-long-night-on-zen-3) made half of real time. Is this version worse than d23b0ef on 400 workers, and why?
66 workers did not show it. That night's samples show MinIO at 20 cores from the submission on, before any output, with one server whose host withheld 2.4 of its four cores.
So: which calls were those, does d23b0ef make them too, and does one slow server bring the failure back? Both builds run short nights by turns on the same 400 machines,
with the store's calls traced, first as the machines are and then with one store server slowed.

It did. Does a mark at several keys mend that? That needs 16 store servers and 400 workers, but no antennas, so the workers share 16 machines.
