"""A worker runs under deploy/systemd. The client's certificate is renewed with the command of docs/deployment.md, which makes a new key too
("renewing them needs no restart"). etcd trusts both, and is restarted, so the worker needs a new connection.
Right: the job goes on. The control renews the certificate with the old key."""

import json
import sys

from _operators import verdict
from _systemd import CLIENT, STORE, comes_true, machine

NETWORK = {
    "name": "night",
    "processes": {"n": {"kind": "count", "rate": 100}, "out": {"kind": "sink"}},
    "channels": [{"from": "n", "to": "out"}],
}
ETCD = STORE[STORE.index("etcd --data-dir") : STORE.index("MINIO_ROOT_USER")] + "echo $! >/srv/etcd.pid\n"


def goes_on(sandbox, key):
    def saved():
        text = sandbox.run(f"{CLIENT} status night --json 2>/dev/null", check=False)
        return json.loads(text)["sinks"]["out"]["saved_bytes"] if text else 0

    sandbox.eventually(saved)
    sandbox.run(
        f"""cd /etc/kahn
        openssl req -x509 -nodes -days 3650 -subj /CN=client {key} -out client.pem
        cat client.pem >>trusted.pem
        kill -KILL $(cat /srv/etcd.pid)
        while ss -Hltn | grep -q :2379; do sleep 0.1; done
        {ETCD}"""
    )
    sandbox.eventually(saved)
    before = saved()
    is_saving = comes_true(lambda: saved() > before + 2000, 45)
    print(
        key,
        "->",
        "saves"
        if is_saving
        else sandbox.run(
            f"{CLIENT} status night; systemctl is-active kahn-worker; tail -n 2 units.log", check=False
        ),
    )
    return is_saving


with machine(STORE.replace("MINIO_ROOT_USER", "echo $! >/srv/etcd.pid\nMINIO_ROOT_USER")) as sandbox:
    (sandbox.directory / "night.json").write_text(json.dumps(NETWORK))
    sandbox.run(f"{CLIENT} submit night.json")
    if not goes_on(sandbox, "-key client.key"):
        print("the control fails")
        sys.exit(2)
    is_right = goes_on(sandbox, "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -keyout client.key")
verdict(
    not is_right and "the worker stays up with its old key, and never reaches etcd again", "the job went on"
)
