"""Two Python stages each choose the first day of the week in `open`. They begin on two workers, and one is killed.

Right: each keeps its own day throughout. With --control, no worker is killed."""

import calendar

import kahn
import numpy as np
from _neighbours import saved_by

from _harness.verdicts import verdict

DAYS = {"monday": 0, "sunday": 6}


class FirstDay(kahn.Stage):
    number = kahn.In(np.float64, 1)
    day = kahn.Out(np.float64, 1)

    def __init__(self, first):
        self.first = first

    def open(self):
        calendar.setfirstweekday(self.first)

    def fire(self, state, number):
        self.day.write(calendar.firstweekday() * number)


saved = saved_by({name: FirstDay(day) for name, day in DAYS.items()})
right = {name: 8 * [day] for name, day in DAYS.items()}
verdict(saved != right and f"the job saved {saved}", "each stage kept its own setting")
