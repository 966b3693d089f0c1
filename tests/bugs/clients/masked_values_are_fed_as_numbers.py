"""A feeder is given an array with a masked value, and a stage's port one of astropy's. What lies under the mask must not
be sent. The controls have masks that hide nothing."""

import kahn
import numpy as np
from _clients import KAHN, Site, conclude
from astropy.utils.masked import Masked

VALUES = [1.0, -999.0, 3.0]


def is_taken(send, value):
    try:
        send(value)
    except kahn.KahnError as error:
        assert "masked" in str(error), error
        return False
    return True


with Site() as site:
    site.workers(1)
    site.must("submit", site.network("job", {"in": {"kind": "live", "size": 8}, "out": {"kind": "sink"}}))
    job, wrong = kahn.Cluster(site.store, binary=KAHN).job("job"), []
    port = kahn.Out(float, most=3)
    port.send = lambda _: None
    with job.feed("in") as feeder:
        cases = {
            "a feeder took NumPy's": (feeder.write, np.ma.array),
            "a feeder took astropy's": (feeder.write, Masked),
            "a port took astropy's": (port.write, Masked),
        }
        for name, (send, make) in cases.items():
            assert is_taken(send, make(VALUES, mask=[False] * 3)), "the control failed"
            wrong += [name] * is_taken(send, make(VALUES, mask=[False, True, False]))
    job.wait(60)
    assert wrong or job.read("out", float).tolist() == 2 * VALUES
conclude(", ".join(wrong), "every masked value was refused")
