"""An antenna's clock is 0.2 s ahead from 2 s to 4 s of a night. The night finishes, and the antennas go on until the disks have
overwritten it.

Right: `export --input` still gives every doubted frame and no other, and `rm` leaves nothing of them in the store.
"""

from _nights import *

RIGHT_FOR = 2 * FPS

with Cluster(3, disk_size="32MiB", rate=4 * RATE) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(3)})
    start = int(time.time()) + 3
    antennas = cluster.send(
        routes, start, error=lambda station, second: 0.2 * (station == 0 and 2 <= second < 4)
    )
    cluster.submit("night", routes, start, 6)
    require(cluster.finishes("night", 40), "the night did not finish")

    def is_on_a_disk():
        segments = [path for disk in cluster.disks for path in disk.glob("*.segment")]
        try:
            return any(
                samples(0, start * FPS + frame) in it.read_bytes() for it in segments for frame in (250, 399)
            )
        except FileNotFoundError:
            return True

    require(comes_true(lambda: not is_on_a_disk(), 60, 1), "the disks were not overwritten")
    cluster.kahn("export", "night", cluster.dir / "input", "--input")
    files = {path.name: path.read_bytes() for path in (cluster.dir / "input").glob("*.doubted")}
    sent = b"".join(samples(0, start * FPS + frame) * 4 for frame in range(RIGHT_FOR, 2 * RIGHT_FOR))
    # The last 0.2 s claim the same times as the first right frames after them, which may have waited too.
    doubted = files.pop("antenna_0.doubted", b"")[(RIGHT_FOR + 20) * 4 * FRAME :]
    is_whole = doubted[: 180 * 4 * FRAME] == sent[: 180 * 4 * FRAME]
    cluster.kahn("rm", "night")
    time.sleep(2)
    left = [path for path in cluster.dir.glob("**/doubted/**/*") if path.is_file()]
    verdict(
        (not is_whole or files or left)
        and f"the export has {len(doubted)} doubted bytes, of {len(sent)}, and also {[*files]}; `rm` left {left}",
        "they stay until `rm`",
    )
