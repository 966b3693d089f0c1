"""As the script about a dead peer, but this one falls silent for good, as when its machine loses power."""

import runpy
import signal

runpy.run_path(__file__.replace("a_silent_peer_drops", "a_dead_peer_drops"), {"FAULT": signal.SIGSTOP})
