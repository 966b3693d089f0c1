"""K72. One of two VDIF files lacks frames, and has invalid ones and junk.
Right: `kahn events` counts every lost byte once, and has nothing of the kind for whole files."""

from _science import *


def gaps(here, name):
    kahn("observe", "--array", "array.toml", "--name", name, "--workers", 1, cwd=here)
    events = [json.loads(line) for line in kahn("events", name, "--json", cwd=here).stdout.splitlines()]
    print(f"{name}:", [event["event"] for event in events])
    return [event for event in events if event["event"] == "gap"]


with folder() as here:
    sky = Sky(scattered(2, 50), [])
    for antenna, stream in enumerate(sky.samples(2_000_000, deviation=0.5)):
        sky.write_vdif(here / f"{antenna}.vdif", stream[None])
    sky.array_file(here / "array.toml", ["0.vdif", "1.vdif"])
    assert not gaps(here, "control"), "the control is off"
    frames = np.fromfile(here / "0.vdif", "u1").reshape(-1, 8032)
    frames[100:110, 3] |= 0x80
    frames[200:210] = 0x55
    np.delete(frames, range(300, 310), axis=0).tofile(here / "0.vdif")
    told = sum(gap["gap_bytes"] for gap in gaps(here, "damaged") if gap["sources"] == ["antenna_0"])
    verdict(told != 30 * 8000 and f"30 frames were lost, and events tell of {told} bytes", "events tell")
