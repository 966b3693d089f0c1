"""`kahn cluster`, and what a worker finds wrong with its machine."""

import re

CLUSTER = "kahn cluster 'my cluster' --workers 3 --threads 1 --memory 512MiB --disk-size 1GiB"
CLIENT = ". 'my cluster/environment'; kahn"


def start(sandbox):
    sandbox.run(f": >cluster.log; {CLUSTER} >cluster.log 2>&1 & echo $! >pid")
    sandbox.shows("cat cluster.log", "3 workers are up")


def test_a_live_night_is_rehearsed_on_etcd_and_s3_and_the_cluster_goes_on(sandbox):
    sandbox.boot("while sleep 1; do :; done")
    start(sandbox)
    assert "already running" in sandbox.run(CLUSTER, check=False)
    assert "another --port" in sandbox.run("kahn cluster other", check=False)
    assert "`etcd` is not on the PATH" in sandbox.run(f"PATH= {sandbox.kahn} cluster other", check=False)
    stranger = "ETCDCTL_API=3 etcdctl --endpoints 127.0.0.1:7701 get --prefix kahn/"
    assert "user name is empty" in sandbox.run(stranger, check=False)

    sky = "observe --live --antennas 3 --seconds 3600"
    sandbox.run(
        f"{CLIENT} map --antennas 3 --senders 127.0.0.1; kahn {sky} --send 127.0.0.1 >sender.log 2>&1 &"
    )
    sandbox.run(f"{CLIENT} {sky} --submit")
    sandbox.shows(f"{CLIENT} cat observation beam_0 --length 1 | wc -c", "1")
    sandbox.run(f"{CLIENT}-products dawn observation results")
    assert (sandbox.directory / "results/visibilities_000000.uvh5").exists()
    sandbox.shows("curl -s 127.0.0.1:7700/metrics", 'kahn_job="observation",state="finished"} 1')

    # Even when it is killed, nothing of it is left.
    sandbox.run("kill -KILL $(cat pid)")
    sandbox.eventually(lambda: not sandbox.run("ss -Hltn"))
    start(sandbox)
    sandbox.run(f"{CLIENT} cat observation verdicts | cmp - results/raw/verdicts.bin")


def findings(sandbox, command):
    lines = sandbox.run(f"{command} --check; echo exit $?", check=False)
    return dict(re.findall(r"^(\w+(?: files| buffers)?) +(.*)", lines, re.MULTILINE))


def test_a_worker_says_what_to_change(sandbox):
    sandbox.boot("kahn init; kahn worker --threads 1 --listen 127.0.0.1:7400 >worker.log 2>&1")
    sandbox.shows("kahn workers", "leader")
    good = findings(sandbox, "set +e; kahn worker --disk disk")
    assert good.pop("exit") == "0" and len(good) == 8 and all(f.startswith("ok") for f in good.values()), good

    # The files of a container with 1 GiB, of either version.
    container = """set +e; ulimit -n 1024; mount -t tmpfs none /sys/fs/cgroup; mkdir /sys/fs/cgroup/memory
        echo 1073741824 | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
        taskset -c $(grep -oP 'Cpus_allowed_list:\\s*\\K\\d+' /proc/self/status) kahn worker"""
    bad = findings(sandbox, f"{container} --threads 2 --memory 2GiB --disk /run/disk")
    assert bad["exit"] == "1" and "use --threads 1" in bad["cores"] and "use --memory 921MiB" in bad["memory"]
    assert "LimitNOFILE" in bad["open files"] and "is in memory" in bad["disk"]
    assert "921.6 MiB of 921.6 MiB" in findings(sandbox, container)["memory"]
    sandbox.run(f"{container} --memory 2GiB >second.log 2>&1 &")
    sandbox.shows("cat second.log", "use --memory 921MiB")

    assert "mistyped" in findings(sandbox, "set +e; kahn worker --store mistyped")["store"]


def test_a_worker_says_which_others_it_cannot_reach(sandbox):
    sandbox.boot(
        "ip address add 10.0.0.1/32 dev lo; kahn init; kahn worker --threads 1 --listen 10.0.0.1:7400"
    )
    sandbox.shows("kahn workers", "leader")
    sandbox.run("kahn worker --threads 1 --listen 10.0.0.1:7401 >second.log 2>&1 &")
    sandbox.shows("kahn workers", ":7401")
    sandbox.run(
        "nft 'table ip wall { chain input { type filter hook input priority 0; tcp dport 7401 reject; }; }'"
    )
    sandbox.run("kahn worker --threads 1 --listen 10.0.0.1:7402 >third.log 2>&1 &")
    sandbox.shows("cat third.log", "cannot be reached, such as 10.0.0.1:7401; open that TCP port")
    assert "use --listen 0.0.0.0" in findings(sandbox, "set +e; kahn worker")["workers"]
