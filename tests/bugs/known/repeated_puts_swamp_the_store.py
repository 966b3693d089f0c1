"""32 workers save 8 MB/s through a link to their bucket that carries 16 MB/s. For 5 s it carries 1 MB/s, which leaves 35 MB to catch up.
Right: the job is within 5 s of its sources again in 120 s, having put under 1.5 bytes for each that it saved, as with no slow spell."""

from _known import *

WORKERS, NEED, LINK, SLOW, SPELL, LIMIT = int(os.environ.get("WORKERS", 32)), 8e6, 16e6, 1e6, 5, 120

with Site() as site:
    store, minio = bucket(site)
    link = Proxy(minio.port, rate=LINK)
    for _ in range(WORKERS):
        site.start(
            KAHN,
            "worker",
            "--store",
            store,
            "--threads",
            1,
            "--memory",
            "256MiB",
            env={"AWS_ENDPOINT_URL": link.url},
        )
    until(lambda: len(members(site, store)) == WORKERS, 60, "the workers join")
    processes = {
        f"source{n}": {"kind": "count", "size": 8192, "rate": NEED / 8192 / WORKERS, "group": f"g{n}"}
        for n in range(WORKERS)
    }
    processes |= {f"out{n}": {"kind": "sink", "group": f"g{n}"} for n in range(WORKERS)}
    network = site.network("j", processes, [(f"source{n}", f"out{n}") for n in range(WORKERS)])
    site.kahn(store, "submit", network, "--no-balancing", "--workers", WORKERS)
    until(lambda: site.status(store, "j")["state"] == "running", 30, "the job runs")
    began = time.time()

    def look(since=(0, 0, 0, 0)):
        """Returns the bytes saved and put, the number of puts, and the lag."""
        saved = total(status := site.status(store, "j"))
        lag, names = (
            time.time() - began - saved / NEED,
            [key.rsplit(".", 1)[0] for _, key, _ in link.puts[since[2] :] if "/output/" in key],
        )
        print(
            f"{time.time() - began:4.0f} s: {status['state']}, {lag:5.1f} s behind; {(link.sent - since[1]) / 1e6:6.1f} MB put, {(saved - since[0]) / 1e6:6.1f} saved; "
            f"{len(names)} puts of {len(set(names))} objects; {link.open} connections; {load()}",
            flush=True,
        )
        return saved, link.sent, len(link.puts), lag

    time.sleep(30)
    calm = look()
    assert calm[3] < 5 and calm[1] < 1.5 * calm[0], "the job does not keep up before the slow spell"
    link.rate = SLOW
    time.sleep(SPELL)
    link.rate, end = LINK, time.time() + LIMIT
    while True:
        time.sleep(10)
        saved, put, _, lag = look(calm)
        if lag < 5 or time.time() > end:
            break
    ratio = (put - calm[1]) / max(1, saved - calm[0])
    figures = f"the job is {lag:.0f} s behind, and has put {ratio:.1f} bytes for each that it saved ({calm[1] / calm[0]:.2f} before)"
verdict((lag >= 5 or ratio >= 1.5) and figures, figures)
