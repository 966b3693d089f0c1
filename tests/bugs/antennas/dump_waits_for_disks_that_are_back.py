"""No job is running. An antenna's three holders restart, and one of them only after 9 s. Long after all are back, `kahn dump`
is asked for 5 s around the restart.

The disks hold that stretch, so the dump must have all that a job gets of it. Control: the third is back after 1 s.
"""

from _nights import *

SECONDS = 5

with Cluster(4) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(2)})
    start = int(time.time()) + 4
    cluster.send(routes, start)
    sleep_until(start + 2)
    cluster.kill(0, 1, 2)
    cluster.start(0, 1)
    time.sleep(1 if IS_CONTROL else 9)
    cluster.start(2)
    sleep_until(start + 22)

    dump = cluster.kahn("dump", "dump", "--from", start, "--seconds", SECONDS, "--stations", 0, check=False)
    print(f"dump exits {dump.returncode}: {dump.said}")
    dumped = b""
    if (path := cluster.dir / "dump" / "antenna_0.vdif").exists():
        data = path.read_bytes()
        length = 8 * (struct.unpack_from("<I", data, 8)[0] & 0xFFFFFF)
        dumped = b"".join(data[at + 32 : at + length] for at in range(0, len(data), length)).translate(
            OFFSET_BINARY
        )

    cluster.submit("look", [0], start, SECONDS)
    require(cluster.finishes("look", 60), "the job did not finish")
    zeros, wrong = cluster.judge("look", 0, start)
    held = [index for index in range(SECONDS * FPS) if index not in zeros + wrong]
    lacking = [index for index in held if samples(0, start * FPS + index) not in dumped]
    verdict(
        lacking and f"the dump lacks {spans(lacking)}, which a job then read from the same disks",
        "the dump has all that is held",
    )
