"""A job is cancelled, and a night reads the same antennas. The cancelled job's input is exported to a slow disk, on which
each file takes a second to write. So the export lasts longer than the room on the workers' disks, as a large one does.

Right: the cancelled job's later samples give way meanwhile, and the night has every frame. Control: there is no export.
"""

from antennas._nights import *

SECONDS, STATIONS = 34, range(32)
SLOW_DISK = b"""
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int file, const void *bytes, size_t count) {
    struct stat found;
    if (count > 4096 && !fstat(file, &found) && S_ISREG(found.st_mode)) sleep(1);
    return syscall(SYS_write, file, bytes, count);
}
"""

with Cluster(3, "80MiB") as cluster:
    cluster.execute("cc", "-shared", "-fPIC", "-o", "slow.so", "-xc", "-", input=SLOW_DISK)
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in STATIONS}, "--lateness", 2)
    start = int(time.time()) + 3
    cluster.send(routes, start)
    cluster.submit("old", STATIONS, start)
    cluster.submit("night", [0], start, SECONDS)
    require(comes_true(lambda: cluster.saved("old", "out_0"), 30), "nothing was saved")
    cluster.kahn("cancel", "old")

    sleep_until(start + 5)
    slowly = {"LD_PRELOAD": str(cluster.dir / "slow.so")}
    codes = []
    # One is enough, unless a busy machine makes it fail.
    while not IS_CONTROL and time.time() < start + SECONDS:
        shutil.rmtree(cluster.dir / "rescued", ignore_errors=True)
        done = cluster.kahn("export", "old", "rescued", "--input", env=slowly, timeout=200, check=False)
        print(f"an export exits {done.returncode} at {time.time() - start:.0f} s", done.said[:200])
        codes.append(done.returncode)
    require(IS_CONTROL or 0 in codes, "every export failed")

    sleep_until(start + SECONDS)
    require(cluster.finishes("night", 60), "the night did not finish")
    zeros, _ = cluster.judge("night", 0, start)
    print(*cluster.causes("night")[:1])
    verdict(zeros and f"the night is zeros at {spans(zeros)}", "the night has every frame")
