"""The first `export --free` into a directory meets a failed sync (a thin volume's pool is full), and exits 1: nothing is freed.
The pool gets room, and the command is run again, as docs/freeing.md says. Right: after a clean remount, the archive has the output.
In the control, the failure meets a later export into that directory."""

from _operators import *
from _thin_disk import ThinDisk

INPUT = os.urandom(40 << 20)


def bytes_lost(is_first):
    with Site() as site, ThinDisk(site) as disk:
        store, archive = site.dir / "store", disk.path / "archive"
        processes = {"sky": {"kind": "live", "size": 65536}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))
        site.workers(store, 1)
        export = lambda: site.kahn(store, "export", "night", archive, "--free", check=False)
        if not is_first:
            site.kahn(store, "feed", "night", "sky", "--keep-open", input=INPUT[:65536])
            until(lambda: site.saved(store, "night"), 60, "output is saved")
            assert export().returncode == 0
        site.kahn(store, "feed", "night", "sky", input=INPUT)
        site.kahn(store, "wait", "night")

        disk.fill_pool()
        failed = export()
        assert failed.returncode == 1, f"the sync did not fail: {failed.said}"
        disk.free_pool()
        again = export()
        disk.remount()

        freed, held = (
            site.status(store, "night")["sinks"]["out"]["freed_bytes"],
            (archive / "out.bin").read_bytes(),
        )
        lost = sum(4096 for at in range(0, freed, 4096) if held[at : at + 4096] != INPUT[at : at + 4096])
        print(
            f"first: {is_first}; {failed.said}; again: exit {again.returncode}, {again.said}; {lost} of {freed} freed bytes are lost"
        )
        return lost


if bytes_lost(False):
    print("the control fails")
    sys.exit(2)
lost = bytes_lost(True)
verdict(lost and f"the export exited 0 and freed {lost} bytes that the archive lacks", "the archive is whole")
