"""The workers are down for the day. etcd's snapshot is taken, and `kahn map --route-delay` is then run, and exits 0. etcd is lost,
and the snapshot is put back. kahn does not notice that the log is older, and the stated delay is gone.

Right: "kahn notices an old snapshot if it lacks anything that a command has acknowledged". With --control the command is `submit`."""

from _leads import *

from _harness.antennas import RATE

with Cluster() as site:
    etcd = Etcd(site).start()
    site.call("init", "--etcd", etcd.url)
    for n in range(3):
        site.start(1, "--listen", f"127.0.0.1:{free_port()}", "--disk", f"disk{n}", "--disk-size", "64MiB")
    inputs = [
        f'{{ position = [{9 * n}, {n * n}, 0], input = {{ kind = "live", sender = "127.0.0.1" }} }}'
        for n in range(3)
    ]
    (site.dir / "array.toml").write_text(
        f"latitude = 0\nlongitude = 0\nsample_rate = {RATE}\ncentre_frequency = 150e6\nbeams = [{{ ra = 0, dec = 0 }}]\n"
        f"antennas = [{', '.join(inputs)}]\n"
    )
    site.call("map", "--array", "array.toml")
    time.sleep(4)
    site.kill_workers()
    etcd.save()
    keys = lambda: set(etcd.ctl("get", "", "--prefix", "--keys-only").stdout.decode().split())
    before = keys()
    if CONTROL:
        site.submit("job", {"n": {"kind": "count"}, "out": {"kind": "sink"}}, ["n>out"])
    else:
        print(site.call("map", "--route-delay", "1=0.15").said)
    added = {key for key in keys() - before if "/records/" in key}
    assert added, "the command appends to a log"
    time.sleep(4)
    etcd.restore()
    assert not added & keys(), "the snapshot lacks that record"
    looks = [site.ask("map"), site.ask("jobs")]
    print([it.returncode for it in looks], looks[0].said[:200])
    conclude(
        not any(it.returncode for it in looks),
        "the restore undid an acknowledged command, and `map` and `jobs` exit 0",
        "the old snapshot was noticed",
    )
