"""`kahn-products follow` has written a night's spans. The user adds a folder `reduction.partial` beside them, and runs `follow` again,
as after a kill. It deletes that folder, and says nothing. Its own unfinished files have twelve random hex digits before `.partial`.

Right: the user's folder is still there, whether `follow` goes on or refuses. With --control it is named `reduction`."""

from _leads import *

with Cluster() as site:
    site.env["KAHN"] = KAHN
    site.call("observe", "--antennas", 4, "--seconds", 2, "--integration", 8, "--workers", 1, "--threads", 2)
    follow = lambda **more: site.execute(
        "kahn-products", "follow", "observation", "night", "--every", 1, **more
    )
    follow()
    mine = site.dir / "night" / ("reduction" if CONTROL else "reduction.partial") / "notes.txt"
    mine.parent.mkdir()
    mine.write_text("the only copy")
    again = follow(check=False)
    conclude(
        not mine.exists(),
        f"`follow` deleted {mine.parent.name}, exited {again.returncode}, and said {again.said!r}",
        "the folder is there",
    )
