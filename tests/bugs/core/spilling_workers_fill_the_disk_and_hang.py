"""`kahn run --workers 6 --disk DIR`, with DIR and the store on one file system (a tmpfs of 2 GB in a mount namespace of its own, so
it needs root), and backlogs that grow without end at 16 MB/s each. It must exit 4, as it does when the store is elsewhere."""

import sys

from _core import *

if sys.argv[1:] != ["inside"]:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, os.path.abspath(__file__), "inside"])
WORKERS = 6
n = Net()
for i in range(WORKERS):
    lagged(n, 65536, 10**9, tag=str(i))
    for name in ("numbers", "split", "later", "pair", "out"):
        n.d["processes"][f"{name}{i}"]["group"] = f"g{i}"
    n.d["processes"][f"numbers{i}"]["rate"] = 250


def trial(is_shared):
    with Cluster() as c:
        volume = c.dir + "/volume"
        os.mkdir(volume)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2000m", "none", volume], check=True)
        try:
            if is_shared:
                c.store = volume + "/store"
            with open(c.dir + "/j.json", "w") as f:
                json.dump(n.d, f)
            run = subprocess.Popen(
                [
                    KAHN,
                    "run",
                    c.dir + "/j.json",
                    "--workers",
                    str(WORKERS),
                    "--threads",
                    "1",
                    "--memory",
                    "64MiB",
                    "--disk",
                    volume + "/disk",
                    "--store",
                    c.store,
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            c.workers.append(run)
            began, least = time.time(), 1 << 60
            while run.poll() is None and time.time() < began + 130:
                least = min(least, shutil.disk_usage(volume).free)
                time.sleep(0.05)
            code, s = run.poll(), c.status()
            print(
                f"store {'on the same' if is_shared else 'on another'} file system: exit {code} after {time.time() - began:.0f} s, least free {least >> 20} MiB,",
                f"free now {shutil.disk_usage(volume).free >> 20} MiB, {s['state']}: {s['cause']}",
                flush=True,
            )
            if code is None:
                run.send_signal(signal.SIGINT)
                run.wait(20)
            return code
        finally:
            subprocess.run(["umount", "--lazy", volume])


assert trial(False) == 4, "the control was not reported as out of memory"
code = trial(True)
verdict(
    code == 4,
    "the job was reported as out of memory"
    if code == 4
    else f"the spill files filled the file system, and `run` {'hangs' if code is None else f'exits {code}'}",
)
