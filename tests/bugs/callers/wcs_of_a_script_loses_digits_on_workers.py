"""A script makes an astropy `WCS`. Its stage uses that global to write a pixel's place on the sky. Nothing fails.

docs/python-stages.md: "Your code travels in the job, with the attributes and globals that it uses".
Right: the sink has what the same call gives in the script. With --control the stage makes the `WCS` itself."""

import kahn
import numpy as np
from _callers import is_control, saved_by, verdict
from astropy.wcs import WCS


def field():
    made = WCS(naxis=2)
    made.wcs.crval = [250 / 3, 155 / 7]
    return made


FIELD, MAKES = field(), is_control()


def place(pixel):
    return (field() if MAKES else FIELD).wcs_pix2world([[pixel, pixel]], 0)[0]


class Places(kahn.Stage):
    pixel = kahn.In(np.uint64, 1)
    sky = kahn.Out(np.float64, 2)
    memory = 256 << 20

    def fire(self, state, pixel):
        self.sky.write(place(int(pixel[0])))


saved, right = saved_by(Places(), [1]), place(1).tolist()
verdict(saved != right and f"the job gives {saved}, and the script {right}", "the place has all its digits")
