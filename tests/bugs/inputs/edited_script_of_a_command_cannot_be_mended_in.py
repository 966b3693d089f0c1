"""A `command` runs `sh SCRIPT`, and the script is edited while the job runs. The job fails, and says "put that back, or mend the job to use
the new one". So it is mended.

Right: the job goes on with the new script. With --control, the edited script has a new name, and the old one stays."""

from _commands import CONTROL, Commands

from _harness.verdicts import verdict
from _harness.waits import until


def trial():
    with Commands() as site:
        (script := site.dir / "convert.sh").write_text("tr a b\n")
        site.call("submit", site.file_for("sh", script))
        site.feed(b"a" * 8, "--keep-open")
        until(lambda: site.saved("text"), 30, "the first token")
        (edited := site.dir / "new.sh" if CONTROL else script).write_text("tr a c\n")
        if not CONTROL:
            site.feed(b"a" * 8, "--keep-open", "--offset", 8)
            print(site.outcome()[0].said)
        mended = site.call("submit", site.file_for("sh", edited), "--mend", check=False)
        site.feed(b"a" * 8, "--offset", 8)
        _, saved = site.outcome()
        return (
            saved != b"b" * 8 + b"c" * 8
            and f"the mend exits {mended.returncode}: {' '.join(mended.said.split())}"
        )


# A checkpoint may come between the first token and the edit, and then no replay is needed.
verdict(next(filter(None, (trial() for _ in range(8))), None), "the job went on with the new script")
