"""A `command` runs `sed -f/FULL/PATH`. The script is edited while the job runs.

docs/files.md: "any file that an argument names by its full path, such as a script" must have the same checksum at every run.
Right: the job fails, or all its output is the first script's. With --control the path is an argument of its own."""

from _callers import Site, is_control, until, verdict

from _harness.networks import network

with Site() as site:
    (script := site.dir / "script.sed").write_text("s/a/b/g\n")
    words = ["sed", "-f", str(script)] if is_control() else ["sed", f"-f{script}"]
    processes = {
        "in": {"kind": "live"},
        "edit": {"kind": "command", "command": words},
        "out": {"kind": "sink"},
    }
    site.worker()
    site.call("submit", site.network_file(network("job", processes, ["in>edit", "edit>out"])))
    site.call("feed", "job", "in", "--keep-open", input=b"aaaaaaa\n")
    until(lambda: site.saved("job") == 8, 60, "the first line is saved")
    script.write_text("s/a/c/g\n")
    site.call("feed", "job", "in", "--offset", 8, input=b"aaaaaaa\n")
    code, saved = site.call("wait", "job", check=False).returncode, site.call("cat", "job", "out").stdout
    verdict(b"c" in saved and f"the job exits {code} with {saved}, from two scripts", "the edit is noticed")
