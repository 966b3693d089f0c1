"""deploy/systemd under a real systemd, installed by the commands of docs/systemd.md, with keys that only root can read."""

import re
import subprocess

import pytest

# systemd gets a control group of its own as its root, none of the machine's units, and no way to change the kernel.
BOOT = """
mkdir upper work && mount -t tmpfs none upper && mkdir upper/etc upper/work
mount -t overlay none -o lowerdir=/etc,upperdir=upper/etc,workdir=upper/work /etc
for folder in /etc/systemd/system /usr/local/bin /var/lib /srv; do mount -t tmpfs -o mode=755 none $folder; done
mount --bind -o ro /proc/sys /proc/sys
echo $$ >{group}/cgroup.procs
for target in default sysinit basic multi-user network-online shutdown; do
    printf '[Unit]\\nDefaultDependencies=no\\n' >/etc/systemd/system/$target.target
done
mkdir /etc/systemd/system/service.d
printf '[Service]\\nStandardOutput=append:%s\\n' $PWD/units.log >/etc/systemd/system/service.d/log.conf
exec unshare --cgroup sh -ec '
    mount -t sysfs -o ro none /sys && mount -t cgroup2 none /sys/fs/cgroup
    mount --make-rshared /
    container=test SYSTEMD_UNIT_PATH=/etc/systemd/system exec /lib/systemd/systemd --system'
"""

# etcd takes only clients that have the key.
STORE = """
mkdir -p /etc/kahn /srv/minio/kahn && cd /etc/kahn
new="openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1"
$new -subj /CN=store -keyout store.key -out store.pem -addext subjectAltName=IP:127.0.0.1
$new -subj /CN=client -keyout client.key -out client.pem
cat store.pem client.pem >trusted.pem
printf '%s\\n' KAHN_STORE=s3://kahn/array KAHN_ETCD_CA=$PWD/store.pem KAHN_ETCD_CERT=$PWD/client.pem \
    KAHN_ETCD_KEY=$PWD/client.key AWS_ENDPOINT_URL=http://127.0.0.1:9000 AWS_ACCESS_KEY_ID=kahn \
    AWS_SECRET_ACCESS_KEY=some-secret >environment
chmod 600 client.key environment
etcd --data-dir /srv/etcd --listen-client-urls https://127.0.0.1:2379 --advertise-client-urls https://127.0.0.1:2379 \
    --cert-file store.pem --key-file store.key --client-cert-auth --trusted-ca-file trusted.pem >/srv/etcd.log 2>&1 &
MINIO_ROOT_USER=kahn MINIO_ROOT_PASSWORD=some-secret MINIO_UPDATE=off MINIO_BROWSER=off \
    minio server --address 127.0.0.1:9000 --certs-dir /srv/none /srv/minio >/srv/minio.log 2>&1 &
"""
KAHN = "set -a; . /etc/kahn/environment; kahn"


@pytest.fixture
def group():
    """A control group inside this process's own."""
    mount = subprocess.check_output(["findmnt", "-fnt", "cgroup2", "-o", "TARGET"], text=True).strip()
    with open("/proc/self/cgroup") as groups:
        own = re.search("^0::(.*)", groups.read(), re.MULTILINE)[1]
    path = subprocess.check_output(["mktemp", "-dp", mount + own, "kahn-test-XXXX"], text=True).strip()
    yield path
    # It can go once its processes have.
    remove = (
        f"for try in $(seq 50); do find {path} -type d -delete 2>/dev/null && exit; sleep 0.1; done; exit 1"
    )
    subprocess.run(["sh", "-c", remove], check=True)


def test_the_units_run_a_worker_and_the_page(group, sandbox):
    sandbox.boot(BOOT.format(group=group))
    sandbox.shows("systemctl is-system-running", "running")
    sandbox.run(f"{STORE}\ninstall {sandbox.kahn} /usr/local/bin")
    sandbox.shows(f"{KAHN} init --etcd https://127.0.0.1:2379", "is ready")
    blocks = re.findall("```sh\n(.*?)```", (sandbox.repository / "docs/systemd.md").read_text(), re.DOTALL)
    worker, page = (re.sub(".*sysctl.*\n", "", block) for block in blocks[:2])
    sandbox.run(f"cd {sandbox.repository}\n{worker}\n{page}")
    for user, gid, secret in ("kahn", "kahn", "environment"), (65534, 65534, "client.key"):
        line = f"setpriv --reuid {user} --regid {gid} --clear-groups cat /etc/kahn/{secret}"
        assert "denied" in sandbox.run(line, check=False)

    sandbox.shows(f"{KAHN} workers", ":7400")
    sandbox.run(f"{KAHN} submit {sandbox.repository}/examples/uneven.toml; kahn wait uneven")
    metrics = "curl -s --oauth2-bearer $(cat /etc/kahn/token) 127.0.0.1:7700/metrics"
    sandbox.shows(metrics, 'kahn_job_state{kahn_job="uneven",state="finished"} 1')
    assert sandbox.run("ps -o user= $(systemctl show -P MainPID kahn-worker)").strip() == "kahn"

    sandbox.run("systemctl kill --signal KILL kahn-worker")
    sandbox.shows("systemctl show -P NRestarts kahn-worker", "1")
    sandbox.shows(f"{KAHN} workers", ":7400")
    sandbox.run("systemctl stop kahn-worker")
    assert sandbox.run("systemctl show -P Result kahn-worker").strip() == "success"
