"""A live night of the release d23b0ef is unfinished at the upgrade, and pauses. As CHANGELOG.md says, it goes on under another `--name`,
with `--start`. The old night is even asked to stop. Every packet reaches all three listeners, whose disks are small, to be quick.
Right: the new night has no gap after the upgrade's own. With --control the old night is also cancelled and removed."""

import datetime

from _ops import *

from _harness.antennas import RATE, SECOND, Antennas

OLD, SECONDS = os.environ["D23B0EF"], 60

with Site() as site:
    store, ports = site.dir / "store", [free_port() for _ in range(3)]

    def launch(binary):
        flags = lambda n: [
            "--listen",
            f"127.0.0.1:{ports[n]}",
            "--disk",
            site.dir / f"disk{n}",
            "--disk-size",
            "16MiB",
        ]
        workers = [site.workers(store, 1, *flags(n), binary=binary)[0] for n in range(3)]
        listed = lambda: json.loads(
            site.kahn(store, "workers", "--json", binary=binary, check=False).stdout or "{}"
        )
        until(lambda: len(listed().get("workers", [])) == 3, 40, "the workers start")
        return workers

    def observe(name, start, *flags, binary):
        when = datetime.datetime.fromtimestamp(start, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        size = ["--channels", 64, "--integration", 2]
        site.kahn(
            store,
            "observe",
            "--array",
            "array.toml",
            "--name",
            name,
            "--start",
            when,
            *size,
            *flags,
            "--submit",
            binary=binary,
        )

    inputs = [
        f'{{ position = [{9 * n}, {n * n}, 0], input = {{ kind = "live", sender = "127.0.0.1" }} }}'
        for n in range(3)
    ]
    (site.dir / "array.toml").write_text(
        f"latitude = 0\nlongitude = 0\nsample_rate = {RATE}\ncentre_frequency = 150e6\nbeams = [{{ ra = 0, dec = 0 }}]\n"
        f"antennas = [{', '.join(inputs)}]\n"
    )
    workers = launch(OLD)
    site.kahn(store, "map", "--array", "array.toml", "--lateness", 1, binary=OLD)
    antennas = Antennas({n: ports for n in range(3)})
    observe("first", int(time.time()) + 3, binary=OLD)
    until(lambda: site.saved(store, "first", "weights_0", binary=OLD), 60, "the old night saves")
    site.kill(*workers)

    launch(KAHN)
    start = int(time.time()) + 2
    observe("second", start, "--seconds", SECONDS, binary=KAHN)
    print(site.kahn(store, "stop", "first", check=False, timeout=15).stdout.decode().strip())
    if CONTROL:
        site.kahn(store, "cancel", "first")
        site.kahn(store, "rm", "first")
    waited = site.kahn(store, "wait", "second", check=False, timeout=start + SECONDS + 15 - time.time())
    status = site.status(store, "second")
    antennas.stop()
    lost = max(source["gap_bytes"] for source in status["live_sources"].values()) / SECOND
    print(status["state"], status["cause"], status["disks"])
    verdict(
        (lost > 1 or waited.returncode)
        and f"the new night is {status['state']}, and has lost {lost:.0f} of its {SECONDS} s",
        "the new night has its samples",
    )
