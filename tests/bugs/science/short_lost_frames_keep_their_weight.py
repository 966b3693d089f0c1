"""A VDIF file of 16 channels in ordinary frames of 8,000 bytes, so 250 samples each, loses a tenth of its frames near the end.
Right: as with longer frames, blocks with gaps have weight 0, so that what is not flagged has the true flux."""

from _science import *
from baseband import vdif

ANTENNAS, BLOCKS, SOUND = 5, 24, 16


def flux(here, sky, stream, channels):
    frame, name = 4000 // channels, f"channels{channels}"
    wide = np.zeros((len(stream) // 4000 * 4000, channels), np.complex64)
    wide[:, 0] = stream[: len(wide)]
    # One call for all the samples' codes, and `baseband`'s first header counted on, is far quicker than its writer.
    header = vdif.VDIFHeader.fromvalues(
        edv=1,
        time=sky.start,
        sample_rate=sky.rate * u.Hz,
        samples_per_frame=frame,
        nchan=channels,
        bps=8,
        complex_data=True,
    )
    codes = (wide.view("f4") + 128).round().clip(0, 255).astype("u1").reshape(-1, 8000)
    headers, numbers = (
        np.tile(np.array(header.words, "<u4"), (len(codes), 1)),
        np.arange(len(codes), dtype="<u4"),
    )
    headers[:, 0] += numbers // int(sky.rate // frame)
    headers[:, 1] += numbers % int(sky.rate // frame)
    is_lost = (numbers * frame > SOUND * 262_144) & (numbers % 10 == 0)
    np.hstack([headers.view("u1"), codes])[~is_lost].tofile(here / "0.vdif")

    kahn("observe", "--array", "array.toml", "--integration", 4, "--name", name, "--workers", 2, cwd=here)
    products("uvh5", name, "out.uvh5", cwd=here)
    data = read_uvh5(here / "out.uvh5")
    late = (
        (data.time_array > np.unique(data.time_array)[3]) & (data.ant_1_array == 0) & (data.ant_2_array != 0)
    )
    kept = ~data.flag_array[:, :, 0] & late[:, None]
    weight = sink(name, "summed_0", "u1", here).reshape(-1, ANTENNAS, 256)[SOUND:-1, 0].mean()
    ratio = float((data.data_array[:, :, 0] / sky.visibility(data))[kept].mean().real) if kept.any() else None
    print(
        f"frames of {frame} samples: the damaged blocks' mean weight is {weight:.2f}; unflagged flux over true: {ratio}"
    )
    return ratio


with folder() as here:
    sky = Sky(scattered(ANTENNAS, 50), [])
    sky.sources = [(*sky.zenith(), 0.3)]
    samples = sky.samples(BLOCKS * 262_144)
    for antenna in range(1, ANTENNAS):
        sky.write_dada(here / f"{antenna}.dada", samples[antenna][None])
    sky.array_file(here / "array.toml", ["0.vdif", *(f"{antenna}.dada" for antenna in range(1, ANTENNAS))])
    assert flux(here, sky, samples[0], 1) is None, "the control is off"
    ratio = flux(here, sky, samples[0], 16)
    verdict(
        ratio is not None
        and abs(ratio - 1) > 0.03
        and f"blocks with a tenth of zeros keep weight 1, and give {ratio:.2f} of the flux, unflagged",
        "gaps have no weight",
    )
