"""`kahn watch` runs while the store gets a new key, and the workers are started again. Right: it exits, so that systemd restarts it,
or its figures follow the job again. The control only restarts the workers."""

from _operators import *


def trial(new_key):
    with Site() as site:
        store, port = site.dir / "store", free_port()
        site.kahn(
            store,
            "submit",
            site.network(
                "night", {"n": {"kind": "count", "rate": 1000}, "out": {"kind": "sink"}}, [("n", "out")]
            ),
        )
        workers, watch = (
            site.workers(store),
            site.start(KAHN, "watch", "--store", store, "--http", f"127.0.0.1:{port}"),
        )

        def shown():
            link = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
            link.request("GET", "/metrics")
            found = re.search(
                r"^kahn_job_saved_bytes_total\S* (\S+)", link.getresponse().read().decode(), re.M
            )
            return found and float(found[1])

        until(lambda: "watch at" in watch.log.read_text() and shown(), 20, "the server shows output")
        if new_key:
            site.kahn(store, "init", "--new-key")
        site.kill(*workers)
        site.workers(store)
        time.sleep(15)
        saved = site.saved(store, "night")
        time.sleep(15)
        if watch.poll() is not None:
            return new_key
        figure = shown()
        print(
            f"new key: {new_key}; the job had saved {saved} bytes 15 s ago; /metrics says {figure}; watch said: {watch.log.read_text()!r}"
        )
        return bool(figure) and figure >= saved


assert trial(False), "the control fails"
verdict(
    not trial(True) and "`kahn watch` neither exits nor follows the store after `init --new-key`",
    "it exited, or caught up",
)
