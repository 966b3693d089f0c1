"""One object of a finished night is damaged: first one of a dump, and then one of a beam. Right: `dawn` exits 1, and writes every
product that does not need that object. The control is the same night undamaged."""

import filecmp

from _operators import *

PRODUCTS = "import sys; from kahn.radio.command_line import main; sys.exit(main())"

with Site() as site:
    store, wrong = site.dir / "store", []
    flags = "--name night --antennas 8 --beams 2 --seconds 5 --workers 1"
    site.kahn(store, "observe", *flags.split(), timeout=120)

    def dawn(name):
        folder = site.dir / name
        words = [sys.executable, "-c", PRODUCTS, "dawn", "night", folder, "--store", store]
        done = site.run(*words, check=False, env={"KAHN": KAHN}, timeout=120)
        print(f"{name}: dawn exits {done.returncode}: {done.said}")
        return done.returncode, {str(path.relative_to(folder)) for path in folder.rglob("*.*")}

    code, whole = dawn("whole")
    assert code == 0 and {"beams/beam_1.fil", "visibilities_000000.uvh5"} <= whole, whole
    sinks = site.status(store, "night")["sinks"]
    dump = next(name for name, sink in sinks.items() if name.startswith("dump") and sink["saved_bytes"])
    (vdif,) = (name for name in whole if name.endswith(f"/{dump.replace('dump', 'antenna')}.vdif"))
    for sink, spoiled in [
        (dump, {f"raw/{dump}.bin", vdif, "sky.png"}),
        ("beam_0", {"beams/beam_0.fil", "sky.png"}),
    ]:
        output = site.kahn(store, "cat", "night", sink).stdout
        sample = output[len(output) // 2 :][:32]
        (path,) = (it for it in (store / "objects").rglob("*") if it.is_file() and sample in it.read_bytes())
        good = path.read_bytes()
        path.write_bytes(good.replace(sample, bytes(byte ^ 1 for byte in sample)))
        code, written = dawn(sink)
        path.write_bytes(good)
        if (missing := whole - written - spoiled) or code != 1:
            wrong.append(f"with `{sink}` damaged, dawn exits {code} and leaves out {sorted(missing)}")
        for name in written & whole - spoiled:
            if name.endswith((".fil", ".bin", ".vdif")):
                assert filecmp.cmp(site.dir / "whole" / name, site.dir / sink / name, shallow=False), name
verdict("; ".join(wrong), "the damage cost only the products that need it")
