"""A store is backed up. It then gets a new key, by `init --new-key`, by a move, or by a restore of etcd alone, and later a job is
removed by mistake. So the whole backup is copied over the store, and its snapshot is put back.

docs/backups.md: "To go back in time, put back the snapshot and the whole directory or prefix of one backup". Right: the job is
back, after `--go-back` if that is asked for. With --control the key stays."""

import sys

from _harness.etcd import Etcd
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

RESTORE = "--restored", "--take-over"

with Site() as site:
    etcd, wrong = Etcd(site).start(), []
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    for number, flags in enumerate([["--new-key"], ["--moved"], RESTORE]):
        site.store, backup = site.dir / f"store-{number}", f"backup-{number}"
        site.call("init", "--etcd", etcd.url)
        site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
        site.call("feed", "night", "sky", input=b"the sky!")
        etcd.save()
        site.execute("cp", "-a", site.store, backup)
        site.call("cancel", "night")
        if "--control" not in sys.argv:
            site.call("init", *flags)
        site.call("rm", "night")

        site.execute("cp", "-a", f"{backup}/.", site.store)
        etcd.restore()
        init = site.call("init", *RESTORE, check=False)
        if init.returncode:
            assert "--go-back" in init.said, init.said
            site.call("init", *RESTORE, "--go-back")
        if site.call("status", "night", check=False).returncode:
            wrong.append(flags[0])
    verdict(wrong and f"the job stays removed after {', '.join(wrong)}", "the job is back")
