"""A job that keeps saving while a backlog stands."""

from _core import *


def standing(blocks, ticks, branches=1, name="j"):
    """Blocks of 64 KiB come from a running hash, so a checkpoint cannot just go back to before them. The gather takes the last
    block, then ten ticks a second, and only then all the blocks."""
    n = Net(name)
    n.p("numbers", "count", tokens=blocks)
    n.p("hash", "zip")
    n.p("again", "fork")
    n.p("blocks", "map", size=65536)
    n.p("split", "fork")
    n.p("last", "slice", skip=blocks - 1)
    n.p("clock", "count", tokens=ticks, rate=10)
    n.p("join", "gather", counts=[1, ticks + 1] + [1] * branches)
    n.p("sum", "zip")
    n.p("out", "sink")
    n.chain("numbers", "hash", "again", "blocks", "split", "last", "join", "sum", "out")
    n.c("again.1", "hash.1", initial=[0])
    n.c("clock", "join.1")
    for i in range(branches):
        n.c(f"split.{i + 1}", f"join.{i + 2}")
    return n


def passed_on(net):
    """Puts a stage into each branch, behind which the leader cannot tell that they share their blocks."""
    for channel in [it for it in net.d["channels"] if it["from"].startswith("split.")]:
        stage = net.p(channel["from"].replace(".", ""), "slice")
        net.c(channel["from"], stage)
        channel["from"] = stage
    return net


def of_mixed_sizes(net):
    """Puts one short token among the blocks. Their queue then reserves 1.4 times what it uses."""
    next(it for it in net.d["channels"] if it["to"] == "split")["to"] = net.p("mix", "gather")
    net.c(net.p("short", "count", tokens=1), "mix.1")
    net.c("mix", "split")
    return net


def until(is_so, seconds, what):
    end = time.time() + seconds
    while not is_so():
        assert time.time() < end, f"no {what}"
        time.sleep(0.2)
