"""A night of df82f81, which plays recordings of two polarisations, is killed between two checkpoints, and the cluster is upgraded.
Right: it can be cancelled, resumed and steered, and it finishes. It has that release's bytes up to where it says that it changed, and right or flagged values from then on.
$OLD is the binary of df82f81."""

from _science import *

OLD = os.environ["OLD"]
ANTENNAS, BLOCKS, INTEGRATION, CHANNELS = 6, 160, 8, 64
WORKER = ["worker", "--store", "store", "--threads", "2", "--memory", "1GiB"]

with folder() as here:
    gains = np.exp(1j * np.random.default_rng(2).uniform(-3, 3, 2 * ANTENNAS))
    sky = Sky(scattered(ANTENNAS, 60), [], gains=gains, rate=512e3, polarisations=2)
    sky.sources = [(*sky.zenith(), 0.2)]
    samples = sky.samples(BLOCKS * 65_536, deviation=0.5)
    for antenna in range(ANTENNAS):
        sky.write_vdif(here / f"{antenna}.vdif", samples[2 * antenna :][:2])
    del samples
    files = [f"{antenna}.vdif" for antenna in range(ANTENNAS)]
    sky.array_file(here / "array.toml", files, top=f"channels = {CHANNELS}")
    night = f"observe --array array.toml --name night --integration {INTEGRATION}".split()
    run(OLD, *night, "--reference", "old", cwd=here)

    os.environ["KAHN_STORE"] = str(here / "store")
    with subprocess.Popen([OLD, *WORKER, "--allow-programs"], cwd=here, stderr=subprocess.DEVNULL) as worker:
        try:
            until(lambda: run(OLD, "workers", cwd=here))
            run(OLD, *night, "--pace", 1, "--submit", cwd=here)
            sinks = lambda: json.loads(run(OLD, "status", "night", "--json", cwd=here).stdout)["sinks"]
            until(lambda: sinks()["gains"]["saved_bytes"] >= 5 * 2 * ANTENNAS * CHANNELS * 8)
        finally:
            worker.kill()
    with started(*WORKER, "--allow-programs", cwd=here), started(*WORKER, "--allow-programs", cwd=here):
        until(lambda: saved("night", "gains", here) >= 10 * 2 * ANTENNAS * CHANNELS * 8, 60)
        kahn("cancel", "night", cwd=here)
        kahn(*night, "--pace", 1, "--submit", cwd=here)
        kahn("set", "night", "--threshold", 9, cwd=here)
        with contextlib.suppress(TimeoutError):
            until(lambda: status("night", here)["state"] in ("finished", "failed"), 60)
        last = status("night", here)
    if last["state"] != "finished":
        verdict(f"it is {last['state']}: {last.get('cause')}", "")

    changes = {
        change["processes"]: change["at"] for change in last["changes"] if "upgraded" in change["values"]
    }
    print("upgraded at", changes)
    # It lags behind the others, and none of these sinks depends on it.
    del changes["sifter"]
    seam = min(at if stage == "solver_*" else at // INTEGRATION for stage, at in changes.items())
    faults = []
    for name in ["gains", "gain_quality", *(f"visibilities_{channel}" for channel in range(0, CHANNELS, 8))]:
        old, new = np.fromfile(here / f"old/{name}.bin", "u1"), sink("night", name, "u1", here)
        kept = len(old) // (BLOCKS // INTEGRATION) * seam
        if len(old) != len(new) or not np.array_equal(old[:kept], new[:kept]):
            faults.append(f"`{name}` is not what it was")

    products("uvh5", "night", "out.uvh5", cwd=here)
    data = read_uvh5(here / "out.uvh5")
    integrations = np.unique(data.time_array, return_inverse=True)[1]
    is_later = (integrations >= changes["solver_*"]) & (data.ant_1_array != data.ant_2_array)
    kept = ~data.flag_array[is_later, 1:, 0]
    ratios = (data.data_array[:, :, 0] / sky.visibility(data))[is_later, 1:][kept]
    print(
        f"after it, {kept.mean():.0%} is unflagged, with {ratios.mean():.3f} of the true flux, +- {ratios.std():.3f}"
    )
    if seam < 5 or kept.mean() < 0.9 or abs(ratios.mean() - 1) > 0.02 or ratios.std() > 0.15:
        faults.append("the rest of the night is wrong or flagged")
    verdict(", ".join(faults), "it goes on, and is whole")
