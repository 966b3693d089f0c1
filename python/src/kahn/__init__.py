"""Build and submit networks, follow their events, feed them and read their sinks as NumPy arrays.

Everything is done by the `kahn` binary, which this package starts. `kahn.radio` reads observations.
"""

from .cluster import Cluster
from .errors import BadInput, JobStopped, KahnError, StageError
from .feeder import Feeder
from .job import Job
from .network import Network
from .stages.ports import In, Out
from .stages.setting import Setting
from .stages.shipping import process_of
from .stages.stage import End, Sink, Stage, Temporary
from .stages.trial import Trial
from .status import Event, SinkStatus, State, Status

__all__ = [
    "BadInput",
    "Cluster",
    "End",
    "Event",
    "Feeder",
    "In",
    "Job",
    "JobStopped",
    "KahnError",
    "Network",
    "Out",
    "Setting",
    "Sink",
    "SinkStatus",
    "Stage",
    "StageError",
    "State",
    "Status",
    "Temporary",
    "Trial",
    "process_of",
]
