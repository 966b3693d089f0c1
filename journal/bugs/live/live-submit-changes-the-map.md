# `observe --submit` changed the map under a running night

**Found by** two independent testers (models).

**How it showed.** A submission that was refused, or that of a second array, gave a running night's station another sender. That antenna was zeros from then on.

**Cause.** The map was changed before anything could refuse the job, and whoever read it.

**Fix.** It is refused if it would change a station that another unfinished night reads. Under a name that is in use, the map changes only once the job has been accepted.

**Test.** `refused_submit_changes_the_map.py` and `refused_observe_changes_the_map.py` in `tests/bugs/live`.
