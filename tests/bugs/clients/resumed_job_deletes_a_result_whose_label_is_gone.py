"""Two jobs write one path, each with `replace = true`. The first writes a line and is cancelled. The second finishes, and its
label is deleted, as docs/files.md allows. When the first is submitted again it must leave the file alone, since it has had its
one deletion. In the control the label stays."""

from _clients import Site, conclude, until

TUESDAY = b"tuesday\n" * 3


def is_lost(deletes_label):
    with Site() as site:
        file = site.dir / "result.txt"
        site.workers(1)

        def submit(name):
            sink = {"kind": "write_file", "path": file.name, "replace": True}
            site.must("submit", site.network(name, {"in": {"kind": "live", "size": 8}, "out": sink}))

        submit("monday")
        site.must("feed", "monday", "in", "--keep-open", input=b"monday \n")
        until(lambda: file.exists() and file.read_bytes())
        until(lambda: site.status("monday")["state"] == "running")
        site.must("cancel", "monday")
        submit("tuesday")
        site.must("feed", "tuesday", "in", input=TUESDAY)
        site.must("wait", "tuesday")
        if deletes_label:
            (site.dir / ".result.txt.kahn").unlink()
        site.must("feed", "monday", "in", "--offset", 8, input=b"monday \n")
        submit("monday")
        code = site.kahn("wait", "monday").returncode
        print(
            f"label deleted: {deletes_label}: the first job exits {code}, and the file has {file.read_bytes()}"
        )
        return file.read_bytes() != TUESDAY


assert not is_lost(False), "the control failed"
conclude(is_lost(True) and "the first job deleted the second's result", "the file was left alone")
