"""A job's `write_file` finds an earlier result at its path, with the same heading. The job fails, and names remedies.
After any of those, it must finish with its whole output. If the file is moved away against the advice, the job must finish so too,
or else fail with the file's name, and finish once that is back and the advice is followed. In the control, the headings differ."""

from concurrent.futures import ThreadPoolExecutor

from _clients import conclude
from _earlier_result import OTHER, SAME_HEADING, Clash


def is_stuck(earlier, remedy):
    with Clash() as site:
        advice = site.fail_on(earlier)
        assert b"`replace = true`" in advice
        if remedy == "move":
            is_advised = b"move it away" in advice
            assert is_advised or earlier == SAME_HEADING
            if site.finishes_after_a_move():
                return False
            status = site.status("job")
            if is_advised or status["state"] != "failed" or "out.txt" not in status["cause"]:
                return True
            site.away.rename(site.file)
        return not site.finishes("--mend", replace=True)


with ThreadPoolExecutor() as pool:
    stuck = list(pool.map(is_stuck, [OTHER] * 2 + [SAME_HEADING] * 2, ["move", "replace"] * 2))
assert not any(stuck[:2]), "the control failed"
conclude(any(stuck) and "the job fails again after the remedy that it named", "it finished")
