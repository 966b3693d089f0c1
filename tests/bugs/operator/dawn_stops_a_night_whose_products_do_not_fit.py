"""`dawn` takes the saved bytes for the size of the products, but a UVH5 file is over 1.6 times its visibilities. Given a folder with a
fifth more room than the night has saved (a tmpfs, which needs the right to mount one), it stops the night for good, and then runs out of room.
Right: it writes all the products, or leaves the job running, as it does if the folder has half the room."""

import sys

from _operators import KAHN, Site, until, verdict

PRODUCTS = "import sys; from kahn.radio.command_line import main; sys.exit(main())"

with Site() as site:
    store, folder = site.dir / "store", site.dir / "results"
    folder.mkdir()
    site.kahn(store, "init")
    site.start(KAHN, "worker", "--store", store, "--threads", 2, "--memory", "2GiB")
    flags = "--name night --antennas 24 --integration 2 --seconds 600 --pace 0.12 --submit"
    site.kahn(store, "observe", *flags.split())
    # No pulse is dumped, so that the saved bytes grow evenly.
    site.kahn(store, "set", "night", "--threshold", 1000)
    saved = lambda: sum(sink["saved_bytes"] for sink in site.status(store, "night")["sinks"].values())
    until(lambda: saved() > 20 << 20, 90, "the night saves output", 1)

    def dawn(share):
        site.run("mount", "-t", "tmpfs", "-o", f"size={int(share * saved())}", "tmpfs", folder)
        try:
            words = [sys.executable, "-c", PRODUCTS, "dawn", "night", folder, "--store", store]
            done = site.run(*words, check=False, env={"KAHN": KAHN})
        finally:
            site.run("umount", folder)
        state = site.status(store, "night")["state"]
        story = f"with {share} times the saved bytes, dawn exits {done.returncode} ({done.said[-110:]!r}), and the job is {state}"
        print(story)
        return story if done.returncode and state == "finished" else None

    if dawn(0.5):
        sys.exit(2)
    verdict(dawn(1.2), "dawn stopped no night whose products it could not write")
