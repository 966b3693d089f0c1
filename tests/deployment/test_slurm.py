"""deploy/slurm/night.sbatch on a real Slurm of three nodes, each with a network of its own."""

import csv
import json
import re

import h5py

SETTINGS = """
ClusterName=test
SlurmctldHost=head(10.0.0.254)
SlurmUser=root
AuthInfo=socket=/run/munge.socket
StateSaveLocation=/run/slurm
SlurmdSpoolDir=/run/slurmd-%n
SlurmdPidFile=/run/slurmd-%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/affinity
MailProg=/bin/true
SlurmdParameters=config_overrides
CommunicationParameters=NoAddrCache
NodeName=node[1-3] NodeAddr=10.0.0.[1-3] CPUs=2
PartitionName=all Nodes=ALL Default=YES
"""

BOOT = """
hostname head
echo "127.0.0.1 localhost head" >hosts && mount --bind hosts /etc/hosts
ip link add hub up type bridge && ip address add 10.0.0.254/24 dev hub
mungekey --keyfile /run/munge.key
munged --force --key-file /run/munge.key --socket /run/munge.socket --pid-file /run/munge.pid \
    --seed-file /run/munge.seed --log-file /run/munge.log
mkdir /run/slurm
for n in 1 2 3; do
    ip netns add node$n
    ip link add v$n up master hub type veth peer name eth0 netns node$n
    printf '%s\\n' "address add 10.0.0.$n/24 dev eth0" "link set eth0 up" "link set lo up" \
        "route add default via 10.0.0.254" | ip -netns node$n -batch -
    nsenter --net=/run/netns/node$n slurmd -D -N node$n &
done
slurmctld -D &
wait
"""


def test_a_night_is_one_command_and_leaves_its_products(sandbox):
    (sandbox.directory / "slurm.conf").write_text(SETTINGS)
    sandbox.environment |= {"SLURM_CONF": f"{sandbox.directory}/slurm.conf", "KAHN_STORE": "store"}
    sandbox.boot(BOOT)
    sandbox.shows("sinfo --noheader --format '%D %t'", "3 idle")
    night = sandbox.repository / "deploy/slurm/night.sbatch"
    flags = "--antennas 4 --seconds 3600 --pace 1 --integration 16"
    sandbox.run(f"sbatch --nodes 3 --time 60 --output night.log {night} tuesday results {flags}")

    def status():
        text = sandbox.run("kahn status tuesday --json 2>/dev/null", check=False)
        return json.loads(text) if text else {"sinks": {"candidates": {"saved_bytes": 0}}}

    sandbox.eventually(lambda: status()["sinks"]["candidates"]["saved_bytes"])
    assert sorted(status()["workers"]) == [f"10.0.0.{n}:7400" for n in "123"]

    # A worker that is killed comes back. So small a job leaves some with no process.
    node = re.search(r"(\d):7400 .* tuesday", sandbox.run("kahn workers"))[1]
    sandbox.run(f"kill -KILL $(ip netns exec node{node} ss -Hltnp sport 7400 | grep -oP 'pid=\\K\\d+')")
    sandbox.shows("kahn events tuesday", "recovered")
    sandbox.shows("kahn workers", f"10.0.0.{node}:7400")

    # This is the signal that comes before the time limit.
    sandbox.run("scancel --batch --signal USR1 1")
    sandbox.shows("scontrol show job 1", "JobState=COMPLETED")
    assert status()["state"] == "finished"
    results, blocks = sandbox.directory / "results", status()["sinks"]["verdicts"]["saved_bytes"]
    with h5py.File(results / "visibilities_000000.uvh5") as file:
        assert file["Header/Ntimes"][()] == -(-blocks // 16)
    with (results / "candidates.csv").open() as file:
        assert "1" in [row["confirmed"] for row in csv.DictReader(file)]
    assert all((results / name).stat().st_size for name in ["sky.png", "beams/beam_0.fil", "raw/dump_3.bin"])
    assert "7400" not in sandbox.run("ip -all netns exec ss -Hltn")
