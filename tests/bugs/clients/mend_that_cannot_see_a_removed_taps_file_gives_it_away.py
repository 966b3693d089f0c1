"""A mend removes a `write_file` tap. A later one adds another with that path, from a machine on which the file's volume is not
mounted. That mend must be refused, or the job must go on. In the control the volume is mounted."""

import subprocess

from _clients import KAHN, Site, conclude, until

WITHOUT_VOLUME = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none volume && exec "$@"', "sh"]


def has_failed(machine):
    with Site() as site:

        def network(*taps):
            processes = {"n": {"kind": "count", "rate": 100, "start": 1}, "f": {"kind": "fork"}}
            sinks = {"out": {"kind": "sink"}}
            sinks |= {name: {"kind": "write_file", "path": str(file), "replace": True} for name in taps}
            channels = [("n", "f"), *((f"f.{port}", name) for port, name in enumerate(sinks))]
            return site.network("job", processes | sinks, channels)

        file = site.write("volume/taps/tap.bin", "")
        site.workers(1)
        site.must("submit", network("first"))
        until(lambda: site.saved("job") > 400 and file.exists() and file.stat().st_size)
        site.must("submit", network(), "--mend")
        line = [*machine, KAHN, "submit", network("second"), "--mend"]
        mend = subprocess.run(line, cwd=site.dir, env=site.env, capture_output=True, text=True)
        if mend.returncode == 2 and "a sink that this job has had" in mend.stderr:
            return False
        assert mend.returncode == 0, mend.stderr
        old = file.read_bytes()[:8]
        until(lambda: site.status("job")["state"] == "failed" or file.read_bytes()[:8] not in (old, b""))
        print(cause := site.status("job").get("cause"))
        return "something else" in (cause or "")


assert not has_failed([]), "the control failed"
conclude(has_failed(WITHOUT_VOLUME) and "the mend was accepted, and the job failed", "the job went on")
