"""32 workers save 8 MB/s through a link to their bucket that carries 16 MB/s. For 5 s it carries 1 MB/s, which leaves 35 MB to catch up.
Right: the job is within 5 s of its sources again in 120 s, having put under 1.5 bytes for each that it saved, as with no slow spell.
The workers have not each put a whole copy of the log."""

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
        saved, _, _, lag = look(calm)
        if lag < 5 or time.time() > end:
            break
    if lag >= 5:
        verdict(f"the job is {lag:.0f} s behind", None)
    # Bytes that are on their way are put and not saved, but are no waste. So that is counted once the job is at rest.
    site.kahn(store, "stop", "j")
    until(lambda: site.status(store, "j")["state"] == "finished", LIMIT, "the job finishes")
    all_saved, all_put, *_ = look(calm)
    put_early = min(max(0, calm[3]) * NEED, calm[1] - calm[0])
    ratio = 1 + (put_early + (all_put - calm[1]) - (all_saved - calm[0])) / max(1, saved - calm[0])
    copies = sum(bool(re.search(r"/marks/copies/.*-0+\.", key)) for _, key, _ in link.puts[calm[2] :])
    figures = (
        f"the job is {lag:.0f} s behind, and has put {ratio:.2f} bytes for each that it saved "
        f"({calm[1] / calm[0]:.2f} before), and {copies} whole copies of the log"
    )
verdict((ratio >= 1.5 or copies >= WORKERS / 2) and figures, figures)
