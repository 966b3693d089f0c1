"""baseband writes VDIF frames of 32 channels with a thread for each polarisation, and says what values they have. Each
packet goes to one listener. With 8 bits, the sideband is the lower."""

import io
from fractions import Fraction

import numpy as np
from _spectra import PERIOD, Engines, Night, noise
from baseband import vdif

from _harness.verdicts import verdict

ANTENNAS, FRAME = 2, 128


class Vdif(Engines):
    # Epoch 40 began on 1 January 2020.
    width, zero, step, channels, loss = Fraction(12_800), 1_577_836_800, FRAME, 32, 0.01

    def __init__(self, bits):
        self.spectra, self.scale = f'format = "vdif"\nbits = {bits}', {4: 90, 8: 14}[bits]
        layout = {"bps": bits, "complex_data": True, "nchan": 32, "samples_per_frame": FRAME}
        self.header = vdif.VDIFHeader.fromvalues(edv=0, ref_epoch=40, seconds=0, frame_nr=0, **layout)
        sky = noise(32, 2 * ANTENNAS, 20, 127).astype(np.float32).view(np.complex64)[..., 0] / 27
        frames = sky.transpose(2, 0, 1).reshape(2 * ANTENNAS, -1, FRAME, 32)
        payloads = [[vdif.VDIFPayload.fromdata(it.copy(), self.header) for it in row] for row in frames]
        self.payloads = [[it.words.tobytes() for it in row] for row in payloads]
        read = np.array([[it.data for it in row] for row in payloads]).reshape(2 * ANTENNAS, PERIOD, 32, 1)
        steps = read.view(np.float32).transpose(1, 2, 0, 3) * {4: 2.95, 8: 35.5}[bits]
        self.values = (2 * steps).round() / 2

    def packets(self, first):
        self.header["seconds"], self.header["frame_nr"] = divmod(first // FRAME, int(self.width) // FRAME)
        for number, payloads in enumerate(self.payloads):
            self.header["station_id"], self.header["thread_id"] = divmod(number, 2)
            self.header.tofile(head := io.BytesIO())
            yield head.getvalue() + payloads[first % PERIOD // FRAME], 0, (slice(FRAME), slice(None), number)


for bits, sideband in (4, "upper"), (8, "lower"):
    with Night() as night:
        engines = Vdif(bits)
        night.write_array(engines, ANTENNAS, more=f'sideband = "{sideband}"')
        night.start_workers(3)
        night.listen(engines, "--listeners", 1)
        night.observe(6)
        wrong, right = night.check(engines, sideband == "lower")
        if wrong:
            break
verdict(wrong, right)
