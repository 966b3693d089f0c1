"""A worker starts while the name in its `--listen` or `--http` cannot be looked up, as when DNS is down at boot.
Right: it exits 1, so its unit starts it again. The control is an address with no port, which exits 2: that the unit never restarts."""

from _operators import *

with Site() as site:
    store = site.dir / "store"
    site.kahn(store, "init")
    code = lambda *flags: site.kahn(store, "worker", *flags, check=False).returncode
    assert code("--listen", "worker.invalid") == code("--listen", "127.0.0.010:7400") == 2
    codes = {flag: code(flag, "worker.invalid:7400") for flag in ("--listen", "--http")}
verdict(set(codes.values()) != {1} and f"the exit codes are {codes}", "its unit would start it again")
