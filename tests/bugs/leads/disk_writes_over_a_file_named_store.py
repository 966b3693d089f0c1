"""A worker's `--disk` holds one file of the user's, named `store`. The worker takes the directory for empty, and replaces that file.

Right: `--disk` must be "new, empty or this cluster's", so the file is unchanged. With --control the file is named `stores`."""

from _leads import *

with Cluster() as site:
    file = site.dir / "data" / ("stores" if CONTROL else "store")
    file.parent.mkdir()
    file.write_bytes(mine := b"the only copy\n" * 100)
    worker = site.launch_worker("--disk", file.parent, "--disk-size", "64MiB")
    comes_true(lambda: worker.poll() is not None or site.members(), 20)
    time.sleep(1)
    print("the worker exits", worker.poll(), worker.log.read_text()[-300:])
    conclude(
        file.read_bytes() != mine,
        f"the user's file now holds {file.read_bytes()[:60]}",
        "the file is unchanged",
    )
