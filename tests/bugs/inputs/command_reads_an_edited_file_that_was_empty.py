"""A `command` leaves out the lines that a list names. The list is empty when the job is submitted, and gets an entry while the job runs.

Right: the job fails, or all its output follows the submitted list. With --control, the list has an entry from the start."""

from _commands import CONTROL, Commands

from _harness.verdicts import verdict
from _harness.waits import until

LINE = b"dish 17\n"

with Commands() as site:
    (listed := site.dir / "bad.txt").write_text("dish 99\n" * CONTROL)
    site.call("submit", site.file_for("grep", "-v", "-f", listed))
    site.feed(LINE, "--keep-open")
    until(lambda: site.saved("text"), 30, "the first token")
    listed.write_bytes(LINE)
    site.feed(LINE, "--offset", len(LINE))
    waited, saved = site.outcome()
    print(waited.said)
    verdict(
        waited.returncode == 0
        and saved != 2 * LINE
        and f"it finished, and of two like lines it saved {saved}",
        "all output follows the submitted list",
    )
