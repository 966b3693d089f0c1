"""A night of four even antennas and one, station 0, whose lag, drops and clock follow a plan."""

from antennas._nights import *


def lag_of(*points):
    """From (second, lag) points, joined by straight lines. A lag of None drops the packets up to the next point."""

    def lag(second):
        for (begin, first), (end, last) in itertools.pairwise(
            [(-99, points[0][1]), *points, (999, points[-1][1])]
        ):
            if begin <= second + 1e-6 < end:
                return (
                    first
                    if first is None or last is None
                    else first + (last - first) * (second - begin) / (end - begin)
                )

    return lag


class Night(Cluster):
    """Station 0 is first heard 3 s before the night's start, which is second 0."""

    def __init__(self, seconds, lag, error=lambda second: 0, flags=(), stated=None):
        super().__init__(3)
        self.seconds, self.lag, self.error, self.map_flags, self.stated = seconds, lag, error, flags, stated

    def begin(self):
        self.start_all()
        self.routes = self.map({station: [0, 1, 2] for station in range(5)}, *self.map_flags)
        if self.stated:
            self.kahn("map", "--route-delay", self.stated)
        self.origin, lag, error = int(time.time()) + 5, self.lag, self.error
        self.antennas = self.send(
            self.routes,
            self.origin,
            lambda station, second, to: 0 if station else lag(second) if second >= -3 else None,
            lambda station, second: 0 if station else error(second),
        )
        self.submit("night", self.routes, self.origin, self.seconds)

    def flaws(self, name="night"):
        """Station 0's frames that were sent and are zeros, and those that are other bytes."""
        require(self.finishes(name, self.seconds + 40), "the night did not finish")
        zeros, wrong = self.judge(name, 0, self.origin)
        print(*self.causes(name)[:3], sep="\n")
        # A host can hold any process up, and that excuses no flaw.
        print(f"the sender was up to {self.antennas.worst_delay:.3f} s late")
        return [it for it in zeros if self.lag(it / FPS) is not None], wrong
