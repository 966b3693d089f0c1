"""As `freeing_export_after_a_move_deletes_saved_output`, but a spare joins before each drain, and so the run goes on.
The export comes at once, or after the next checkpoint. Right: all that `status` calls saved can be exported."""

import time

from _freeing import checkpoints, drain_one, export_beside_a_pause, submit
from _moves import Cluster, join, until, verdict

GROUPS, TRIES = "abc", 12

with Cluster() as cluster:
    leader = join(cluster, "128MiB")
    for _ in GROUPS:
        join(cluster, "128MiB")
    submit(cluster, "j", GROUPS)
    until(lambda: cluster.saved("j"), "output")
    for n in range(TRIES):
        join(cluster, "128MiB")
        time.sleep(1)
        assert drain_one(cluster, leader).wait(60) == 0
        if n % 2:
            seen = checkpoints(cluster, "j", "*")
            until(lambda seen=seen: checkpoints(cluster, "j", "*") - seen, "a checkpoint", step=0.002)
        if wrong := export_beside_a_pause(cluster, "j", leader):
            break
    lives = sum(bool(event.get("replaced")) for event in cluster.events("j"))
    assert wrong or lives, "no spare took over"
verdict(wrong and f"saved output is gone: {wrong}", f"all saved output was exported, over {lives} new lives")
