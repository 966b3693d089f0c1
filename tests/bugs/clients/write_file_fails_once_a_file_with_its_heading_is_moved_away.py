"""A job's `write_file` finds an earlier result at its path, with the same heading, and fails. That file is moved away.
Right: the job then finishes with its whole output. In the control, the headings differ."""

from _clients import conclude
from _earlier_result import OTHER, SAME_HEADING, Clash


def finishes(earlier):
    with Clash() as site:
        site.fail_on(earlier)
        return site.finishes_after_a_move()


assert finishes(OTHER), "the control failed"
conclude(not finishes(SAME_HEADING) and "the job fails again, though its path is free", "it finished")
