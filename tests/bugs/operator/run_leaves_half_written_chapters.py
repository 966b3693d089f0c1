"""`run` kills its workers as its job ends, perhaps while the leader puts a chapter. Right: no half-written file is left, and the output is whole.
That race is rare, so this script also leaves such a file while the job runs."""

from _operators import *

with Site() as site:
    store, processes = site.dir / "store", {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    run = site.start(KAHN, "run", site.network("night", processes, [("sky", "out")]), "--store", store)
    until(lambda: site.kahn(store, "status", "night", check=False).returncode == 0, 60, "the job is there")
    [folder] = store.glob("objects/jobs/*")
    (folder / "chapters").mkdir(exist_ok=True)
    (folder / "chapters/1-1#1").touch()
    site.kahn(store, "feed", "night", "sky", input=bytes(8000))
    assert run.wait(60) == 0 and site.kahn(store, "cat", "night", "out").stdout == bytes(8000)
    left = [path.name for path in folder.glob("chapters/*#*")]
verdict(left and f"{left} is left", "nothing half written is left")
