"""Gains are solved, and then one antenna's `delay_ns` is changed in the array file. The gains no longer fit it.
Right: they are refused. In the control no delay changes, and they are taken."""

from _delays import exit_of_a_night, solve_gains
from _files import CONTROL, finish

solve_gains()
code = exit_of_a_night(0 if CONTROL else 300)
finish(code == (0 if CONTROL else 2), f"the night with those gains exits {code}")
