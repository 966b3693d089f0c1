"""A store whose log is in etcd has an early and a late backup. It is taken back to the early one, and its fed job gets other input.
Then the late backup is copied over it, with its snapshot. Right: the job goes on from it, after `--go-back` if that is asked for.
If only that snapshot is put back, `init --restored` must refuse, and work once the backup's files are there too.
In the control, the directory is emptied before the late backup is put back."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from _operators import *

INPUT = os.urandom(64_000)
OTHER = INPUT[:8000] + os.urandom(56_000)


def trouble(site, way):
    store, etcd = site.dir / "store", Etcd(site).start()
    site.kahn(store, "init", "--etcd", etcd.url)
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))

    def records():
        return int(re.search(rb"(?m)^kahn/[^/]*/last\n(\d+)", etcd.ctl("get", "--prefix", "kahn/").stdout)[1])

    def use(data, lengths, least_records=0):
        # Each worker that joins adds a record.
        workers = site.workers(store, max(1, least_records - records()))
        until(lambda: records() >= least_records, 60, "the workers join")
        for length in lengths:
            site.kahn(store, "feed", "night", "sky", "--keep-open", input=data[:length])
        freed = lambda: site.status(store, "night")["live_sources"]["sky"]["trimmed"]
        until(lambda: freed() == length, 60, "the input is freed")
        site.kill(*workers)
        return records()

    def back_up(name):
        etcd.save(f"{name}.db")
        site.run("cp", "-a", store, name)

    def restore(name, way):
        if way == "emptied":
            shutil.rmtree(store)
        if way != "snapshot only":
            site.run("cp", "-a", f"{name}/.", store)
        etcd.restore(f"{name}.db")
        init = site.kahn(store, "init", "--restored", check=False)
        if way == "copied over" and init.returncode and "--go-back" in init.said:
            return site.kahn(store, "init", "--restored", "--go-back", check=False)
        return init

    use(INPUT, [8000])
    back_up("early")
    late = use(INPUT, range(8800, 16_001, 800))
    back_up("late")
    assert restore("early", "emptied").returncode == 0
    use(OTHER, [12_000], least_records=late)
    init = restore("late", way)
    print(f"{way}: init exits {init.returncode}: {init.said}")
    if way == "snapshot only":
        if not init.returncode:
            return f"{way}: init takes a snapshot whose objects are gone"
        init = restore("late", "copied over")
    assert init.returncode == 0, init.said
    site.workers(store, 1)
    site.kahn(store, "feed", "night", "sky", input=INPUT, check=False, timeout=20)
    site.kahn(store, "wait", "night", check=False, timeout=30)
    status, cat = site.status(store, "night"), site.kahn(store, "cat", "night", "out", check=False)
    return cat.stdout != INPUT and (
        f"{way}: the job is {status['state']} ({status['cause']}), and cat exits {cat.returncode} with "
        f"{len(cat.stdout)} bytes that are not its input"
    )


with Site() as first, Site() as second, Site() as third, ThreadPoolExecutor() as pool:
    control, *others = pool.map(trouble, [first, second, third], ["emptied", "copied over", "snapshot only"])
assert not control, control
verdict("; ".join(filter(None, others)), "no history was taken for another")
