"""A healthy job holds two backlogs of 100 MiB on a worker of 512 MiB. A worker of 64 MiB is started. There is no fault.
Right: the job goes on, since a move never runs a job out of memory. The control's newcomer has 512 MiB."""

from _moves import *


def trial(memory):
    with Cluster() as cluster:
        join(cluster, "512MiB")
        (first, one), (second, other) = delay_line("a_", 100, "a"), delay_line("b_", 100, "b")
        processes = first | second | {"both": {"kind": "zip"}, "out": {"kind": "sink"}}
        channels = [*one, *other, ("a_join", "both.0"), ("b_join", "both.1"), ("both", "out")]
        cluster.submit(network("j", processes, channels))
        until(lambda: cluster.saved("j"), "output")
        assert goes_on(cluster, "j"), "it is not healthy to begin with"
        join(cluster, memory)
        time.sleep(8)
        is_well = goes_on(cluster, "j")
        events = [event["event"] for event in cluster.events("j") if event["event"] != "grow"]
        print(f"a newcomer of {memory}: {state(cluster, 'j')}, after {events}")
        return is_well


assert trial("512MiB"), "the control fails too"
verdict(not trial("64MiB") and "adding a worker stopped a healthy job", "the job went on")
