"""examples/galaxy. The scan must have weight. A night on etcd and S3 then begins with held gains of which one is wrong, refuses
bad files, and is given the scan's gains and a mask just before a worker is killed."""

import os
import shutil
import sys
from pathlib import Path

import numpy as np
from _science import products
from pyuvdata import UVCal

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.processes import end
from _harness.site import Site
from _harness.verdicts import conclude
from _harness.waits import until

EXAMPLE = Path(os.environ["KAHN_SOURCE"], "examples/galaxy")
BLOCKS, WRONG_ANTENNA = 8, 3
OBSERVE = "observe", "--array", "array.toml", "--input", "."


def weights(job):
    """Of the first station, `[block][antenna][channel]`."""
    site.call("export", job, job)
    return np.fromfile(site.dir / job / "weights_0.bin", "u1").reshape(-1, 10, 64)


def write_other_files():
    gains = UVCal.from_file(site.dir / "scan.calfits")
    gains.select(freq_chans=range(32), inplace=False).write_calfits(site.dir / "narrow.calfits")
    gains.gain_array[WRONG_ANTENNA] *= 1j
    gains.write_calfits(site.dir / "wrong.calfits")
    gains.gain_array[WRONG_ANTENNA, 5] = np.nan
    gains.write_calfits(site.dir / "nan.calfits")
    (site.dir / "cut.calfits").write_bytes((site.dir / "scan.calfits").read_bytes()[:20_000])


def unnamed_causes():
    for words, cause in [
        ("--gains absent.calfits", "No such file"),
        ("--gains array.toml", "FITS"),
        ("--gains cut.calfits", "short"),
        ("--gains narrow.calfits", "32 channels"),
        ("--gains nan.calfits", "antenna 3 has the gain NaN"),
        ("--gains scan.calfits --mask 60-64", "from 0 to 63"),
        ("--mask 5-9 --unmask 7", "channel 7"),
    ]:
        done = site.call("set", "night", *words.split(), check=False)
        if done.returncode != 2 or cause not in done.stderr.decode() or site.status("night")["changes"]:
            yield f"`set {words}` exits {done.returncode} with {done.stderr!r}"


with Site() as site:
    shutil.copy(EXAMPLE / "array.toml", site.dir)
    site.execute(sys.executable, EXAMPLE / "record.py")
    site.call(*OBSERVE, "--name", "scan", "--workers", 1)
    share = weights("scan")[2 * BLOCKS :, :, 1:].mean()
    products("gains", "scan", "scan.calfits", cwd=site.dir, env=site.env)
    write_other_files()

    etcd = Etcd(site).start()
    Minio(site).start()
    site.store = "s3://kahn/night"
    site.call("init", "--trusted-network", "--etcd", etcd.url)
    array = site.dir / "array.toml"
    array.write_text('gains = { path = "wrong.calfits", hold = true }\n' + array.read_text())
    site.call(*OBSERVE, "--name", "night", "--pace", 1, "--submit")
    faults = list(unnamed_causes())
    workers = [site.launch_worker("--allow-programs", memory="2GiB") for _ in range(3)]
    until(lambda: site.saved("night", "gains"), 60, "the night saves")
    said = site.call("set", "night", "--gains", "scan.calfits", "--mask", "10-12").stdout.decode()
    end(workers[0])
    site.call("set", "night", "--unmask", 11)
    site.call("wait", "night")

    kept, status = weights("night"), site.status("night")
    masked, solved, unmasked = (status["changes"][at]["at"] for at in (0, 1, -1))
    first = (solved + 2) * BLOCKS
    site.call(*OBSERVE, "--reference", "right", "--changes", site.network_file(status, "status.json"))
    read = lambda folder, sink: (site.dir / folder / f"{sink}.bin").read_bytes()
    faults += [f"`{it}` differs" for it in status["sinks"] if read("night", it) != read("right", it)][:3]
    for is_right, fault in [
        (share > 0.9, "the scan has too little weight"),
        (f"from integration {solved + 2} on" in said, f"`set` said {said!r}"),
        (not kept[:first, WRONG_ANTENNA].any(), "the wrong gain has weight"),
        (kept[first : first + BLOCKS, WRONG_ANTENNA, 13:].mean() > 0.9, "the new gain has none"),
        (kept[:masked, 0, 10:13].mean() > 0.9, "the mask came early"),
        (not kept[masked:, :, [10, 12]].any() and not kept[masked:unmasked, :, 11].any(), "the mask is open"),
        (kept[-BLOCKS:, :, 11].mean() >= 0.9, "the unmasked channel has no weight"),
    ]:
        faults += [fault] * (not is_right)
    seen = f"{share:.1%} of the scan has weight; masked at block {masked}, and new gains from block {first}"
    conclude(faults, f"{'; '.join(faults)}; {seen}", seen)
