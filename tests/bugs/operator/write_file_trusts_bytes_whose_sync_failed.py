"""A `write_file` sink meets a failed sync (a thin volume's pool is full), which stops its job. The pool gets room, and the job is
submitted again. Right: once it has finished, and after a clean remount, the file has every byte. In the control the pool never fills.
One trial makes room at the first error, and one only once `wait` has returned."""

from _operators import *
from _thin_disk import ThinDisk

INPUT = os.urandom(40 << 20)


def bytes_lost(is_filled, is_awaited=False):
    with Site() as site, ThinDisk(site) as disk:
        store, file = site.dir / "store", disk.path / "night.bin"
        processes = {"sky": {"kind": "live", "size": 65536}, "out": {"kind": "write_file", "path": str(file)}}
        network = site.network("night", processes, [("sky", "out")])
        site.kahn(store, "submit", network)
        site.workers(store, 1, "--allow-programs")
        site.kahn(store, "feed", "night", "sky", "--keep-open", input=INPUT[:65536])
        until(lambda: file.exists() and file.stat().st_size, 60, "the file is begun")
        if is_filled:
            disk.fill_pool()
        site.kahn(store, "feed", "night", "sky", input=INPUT)
        if is_filled:
            failure = lambda: b"cannot be written" in site.kahn(store, "events", "night").stdout
            has_finished = lambda: site.status(store, "night")["state"] == "finished"
            until(lambda: failure() or has_finished(), 60, "the sync fails")
            if is_awaited:
                first = site.kahn(store, "wait", "night", check=False)
                print(f"the first wait exits {first.returncode}: {first.said}")
            disk.free_pool()
            site.kahn(store, "submit", network)
        done = site.kahn(store, "wait", "night", check=False)
        site.kill(*site.children)
        disk.remount()

        held = file.read_bytes()
        lost = sum(4096 for at in range(0, len(INPUT), 4096) if held[at : at + 4096] != INPUT[at : at + 4096])
        print(f"filled: {is_filled}; wait exits {done.returncode}; {lost} of {len(INPUT)} bytes are lost")
        return done.returncode == 0 and lost


if bytes_lost(False):
    print("the control fails")
    sys.exit(2)
lost = bytes_lost(True) or bytes_lost(True, is_awaited=True)
verdict(
    lost and f"the job has finished and freed its input, and the file lacks {lost} bytes", "the file is whole"
)
