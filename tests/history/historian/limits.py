"""The times that docs/promises.md states, in seconds."""

STALL_SECONDS = 5
# A job whose workers, leader and store are all well. It covers saving (1 s), the store, and polling.
UNTOUCHED_SECONDS = 4
# Noticing a silent worker (3 s), then resuming (5 s), then saving and polling.
REPLACE_SECONDS = 10
# A killed worker's connections close, so there is no silence to wait for.
KILLED_SECONDS = 6
# After a fault, servers of the store must also restart or elect, and TCP must retry.
RESUME_SECONDS = 15
# A worker that is asked to leave exits within 25 s, drained or not.
TERMINATE_SECONDS = 26
# MinIO expires a silent server's locks after a minute, and looks for them once a minute.
WITHHELD_SECONDS = 120
# A MinIO server that starts before the others looks for their drives every 15 s, and takes no write until then.
REFUSED_SECONDS = 20
# A job with no leader shows as paused after 10 s.
EXPLAIN_SECONDS = 12
# With its leader and store well, a job needs only the 5 s of a stall, and the time to survey it and to log that.
STALL_EVENT_SECONDS = 9
