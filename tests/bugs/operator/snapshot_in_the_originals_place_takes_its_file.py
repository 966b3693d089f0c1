"""A file system's snapshot of a store is used in the original's place, and the original then comes back with other input.
Right: the written file is wholly that of one of them, and only that one's job has finished."""

from _operators import verdict
from _snapshots import trial

outcome = trial(is_beside=False)
verdict(
    outcome.finished != [outcome.file]
    and f"{len(outcome.finished)} jobs finished, and the file is not theirs",
    "the file has one history",
)
