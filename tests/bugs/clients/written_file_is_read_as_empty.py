"""A `write_file` sink has its output in its file, and none in the store. `cat`, `export` and `Job.read` must not pass
that off as an empty output. The control is a plain sink that has saved nothing."""

import kahn
from _clients import KAHN, Site, conclude

with Site() as site:
    processes = {
        "n": {"kind": "count", "tokens": 5},
        "file": {"kind": "write_file", "path": "numbers.bin"},
        "none": {"kind": "count", "tokens": 0},
        "empty": {"kind": "sink"},
    }
    site.must("run", site.network("job", processes, [("n", "file"), ("none", "empty")]), "--workers", 1)
    assert site.must("cat", "job", "empty") == b"", "the control failed"
    cat = site.kahn("cat", "job", "file")
    wrong = ["cat"] * (cat.returncode != 2 or b"numbers.bin" not in cat.stderr)
    for folder, flags in [("copied", []), ("freed", ["--free"])]:
        export = site.kahn("export", "job", folder, *flags)
        assert export.returncode == 0 and (site.dir / folder / "empty.bin").exists(), export.stderr
        if (site.dir / folder / "file.bin").exists() or b"numbers.bin" not in export.stderr:
            wrong.append(" ".join(["export", *flags]))
    site.must("export", "job", "alone", "--sink", "file")
    try:
        kahn.Cluster(site.store, binary=KAHN).job("job").read("file")
        wrong.append("Job.read")
    except kahn.BadInput as error:
        assert "numbers.bin" in str(error), error
conclude(wrong and f"no word of the file from {', '.join(wrong)}", "each named the file")
