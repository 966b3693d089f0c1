"""A bucket is reached at two addresses. `kahn init --moved` is run at the first, which should forget the second. A server with a copy of
the drive later answers at the second address, and `kahn rm` is run there, to tidy the copy. It removes the original's job.

Right: "`--moved` and `--restored` forget the other addresses", so that `rm` is refused. With --control `--moved` is run at a third address."""

from _leads import *

from _harness.minio import Minio
from _harness.proxy import Proxy

with Cluster() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    second, third = Proxy(minio.port), Proxy(minio.port)
    at = lambda server: {"AWS_ENDPOINT_URL": server.url}
    site.store = "s3://kahn/site"
    site.call("init", "--etcd", etcd.url)
    site.start(1)
    path = site.network_file(
        network("night", {"n": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}, ["n>out"])
    )
    site.call("submit", path, env=at(second))
    site.call("wait", "night")
    site.kill_workers()
    home = third if CONTROL else minio
    site.call("init", "--moved", env=at(home))
    print(
        [
            key
            for key in etcd.ctl("get", "", "--prefix", "--keys-only").stdout.decode().split()
            if "gateways" in key
        ]
    )

    end(minio.child, how=signal.SIGTERM)
    copy = Minio(site, "copy")
    site.execute("cp", "-a", f"{minio.data}/.", copy.data)
    copy.start(), minio.start()
    second.target = copy.port
    removal = site.ask("rm", "night", env=at(second))
    print("rm exits", removal.returncode, removal.said[-300:])
    read = site.ask("cat", "night", "out", env=at(home))
    if read.returncode:
        print("the original says:", read.said.splitlines()[-1])
        site.call("init", "--restored", "--take-over", env=at(home))
        print("after `init --restored`:", site.ask("cat", "night", "out", env=at(home)).said)
    conclude(
        read.stdout != counted(1000),
        f"`rm` on the copy exited {removal.returncode}, and `cat` on the original exits {read.returncode}",
        "the original has its job",
    )
