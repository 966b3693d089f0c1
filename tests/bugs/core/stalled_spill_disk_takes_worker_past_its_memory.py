"""A spill disk stops answering (a frozen ext4 on a loop file, so it needs root), and the job is cancelled and submitted again five
times. The worker must stay under its `--memory` of 96 MiB, as it does when the disk answers."""

from _core import *

n = lagged(Net(), 65536, 2400, extra=10**6)
n.d["processes"]["numbers"]["rate"] = 800


def trial(freeze):
    with Cluster() as c:
        volume, image = c.dir + "/volume", c.dir + "/image"
        os.mkdir(volume)
        for command in (
            ["truncate", "-s", "1500M", image],
            ["mkfs.ext4", "-q", "-F", image],
            ["mount", "-o", "loop", image, volume],
        ):
            subprocess.run(command, check=True)
        try:
            assert os.path.ismount(volume)
            w = c.worker("96MiB", disk=volume + "/disk")
            c.submit(n)
            c.wait(timeout=5)
            assert any(e["event"] == "spill" for e in c.events()), "nothing was spilled"
            if freeze:
                subprocess.run(["fsfreeze", "--freeze", volume], check=True)
            peaks = []
            for _ in range(5):
                c.kahn("cancel", "j")
                c.submit(n)
                c.wait(timeout=4)
                peaks.append(c.peaks()[0] >> 20)
            print(
                "frozen" if freeze else "not frozen",
                "-> peak resident MiB after each restart:",
                peaks,
                flush=True,
            )
            return c.peaks()[0]
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", volume], stderr=subprocess.DEVNULL)
            for w in c.workers:
                w.kill()
                w.wait()
            subprocess.run(["umount", "--lazy", volume])


assert trial(False) <= 96 << 20, "the control passed its cap"
peak = trial(True)
verdict(peak <= 96 << 20, f"a worker with --memory 96MiB reached {peak >> 20} MiB")
