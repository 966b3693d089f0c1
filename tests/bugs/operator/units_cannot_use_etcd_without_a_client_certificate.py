"""etcd has https:// but asks for no client's certificate, as when it has users instead. So `environment` has KAHN_ETCD_CA alone, and
clients work. Right: the worker of deploy/systemd starts. The control has a client's certificate."""

import re
import sys

from _operators import verdict
from _systemd import CLIENT, STORE, comes_true, machine

PLAIN = (
    re.sub(r"KAHN_ETCD_(CERT|KEY)=\S+|--client-cert-auth --trusted-ca-file trusted.pem", "", STORE)
    + "rm client.*"
)


def starts(store):
    with machine(store) as sandbox:
        is_up = lambda: ":7400" in sandbox.run(f"{CLIENT} workers", check=False)
        comes_true(
            lambda: is_up() or "failed" in sandbox.run("systemctl is-active kahn-worker", check=False), 60
        )
        print(sandbox.run("systemctl is-active kahn-worker; grep error units.log", check=False) or "")
        return is_up() or print(sandbox.run("tail -n 1 units.log"))


if not starts(STORE):
    print("the control fails")
    sys.exit(2)
verdict(
    not starts(PLAIN) and "the worker's unit fails, though the same settings work for clients",
    "the worker is up",
)
