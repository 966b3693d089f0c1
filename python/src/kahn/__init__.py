"""Build and submit networks, follow their events, feed them and read their sinks as NumPy arrays.

Everything is done by the `kahn` binary, which this package starts. `kahn.radio` reads observations.
"""

from .cluster import Cluster
from .errors import BadInput, JobStopped, KahnError
from .feeder import Feeder
from .job import Job
from .network import Network
from .status import Event, SinkStatus, State, Status

__all__ = [
    "BadInput",
    "Cluster",
    "Event",
    "Feeder",
    "Job",
    "JobStopped",
    "KahnError",
    "Network",
    "SinkStatus",
    "State",
    "Status",
]
