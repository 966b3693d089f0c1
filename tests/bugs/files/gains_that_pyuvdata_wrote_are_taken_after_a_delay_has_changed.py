"""Gains are solved, and pyuvdata reads their file and writes it again. Then one antenna's `delay_ns` is changed in the array file.

Right: the gains are taken with the old delay, and refused with the new. With --control the file stays as kahn wrote it."""

from _delays import exit_of_a_night, solve_gains
from _files import CONTROL, finish
from astropy.utils import iers
from pyuvdata import UVCal

iers.conf.auto_download, iers.conf.auto_max_age = False, None
file = solve_gains()
if not CONTROL:
    UVCal.from_file(file).write_calfits(file, clobber=True)
assert exit_of_a_night(0) == 0
code = exit_of_a_night(300)
finish(code == 2, f"the night with another delay exits {code}")
