"""Renews the client's certificate beside a worker under deploy/systemd, and restarts etcd, so that it needs a new connection."""

import json
import sys

from _systemd import CLIENT, STORE, comes_true, machine

NETWORK = {
    "name": "night",
    "processes": {"n": {"kind": "count", "rate": 100}, "out": {"kind": "sink"}},
    "channels": [{"from": "n", "to": "out"}],
}
ETCD = STORE[STORE.index("etcd --data-dir") : STORE.index("MINIO_ROOT_USER")] + "echo $! >/srv/etcd.pid\n"


def goes_on(sandbox, key, trusted):
    def saved():
        text = sandbox.run(f"{CLIENT} status night --json 2>/dev/null", check=False)
        return json.loads(text)["sinks"]["out"]["saved_bytes"] if text else 0

    sandbox.eventually(saved)
    sandbox.run(
        f"""cd /etc/kahn
        cat client.pem >>earlier.pem
        openssl req -x509 -nodes -days 3650 -subj /CN=client {key} -out client.pem
        cat store.pem {trusted} >trusted.pem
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


def survives_a_new_key(trusted):
    """`trusted` names the clients' certificates that etcd then takes. The control renews with the old key."""
    with machine(STORE.replace("MINIO_ROOT_USER", "echo $! >/srv/etcd.pid\nMINIO_ROOT_USER")) as sandbox:
        (sandbox.directory / "night.json").write_text(json.dumps(NETWORK))
        sandbox.run(f"{CLIENT} submit night.json")
        if not goes_on(sandbox, "-key client.key", trusted):
            print("the control fails")
            sys.exit(2)
        return goes_on(sandbox, "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -keyout client.key", trusted)
