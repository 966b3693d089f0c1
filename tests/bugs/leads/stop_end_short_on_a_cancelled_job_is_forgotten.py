"""A lockstep job with two live sources is cancelled. One source has had 100 tokens, and the other 50. `kahn stop --end-short` exits 0, and
says that the job "finishes when it next runs". The job is submitted again, and waits for the short source for good.
(`--fill-gaps` uses that flag instead.)

Right: the job finishes once it runs, or `stop` does not exit 0. With --control the job is running when `stop` comes."""

from _leads import *

FLAG = "--fill-gaps" if "--fill-gaps" in sys.argv else "--end-short"

with Cluster() as site:
    site.start(1)
    processes = {
        "a": {"kind": "live"},
        "b": {"kind": "live"},
        "out_a": {"kind": "sink"},
        "out_b": {"kind": "sink"},
    }
    path = site.submit("job", processes, ["a>out_a", "b>out_b"], lockstep=True)
    site.call("feed", "job", "a", "--keep-open", input=counted(100))
    site.call("feed", "job", "b", "--keep-open", input=counted(50))
    until(
        lambda: site.saved("job", "out_a") == 800 and site.saved("job", "out_b") == 400, 20, "the job saves"
    )
    if not CONTROL:
        site.call("cancel", "job")
    stop = site.ask("stop", "job", FLAG)
    said = stop.stdout.decode().strip()
    print("stop exits", stop.returncode, said, stop.said)
    site.call("submit", path)
    status = site.await_end("job", 30)
    site.show("job")
    print(status["verdict"], status["stop"])
    conclude(
        stop.returncode == 0 and status["state"] != "finished",
        f"`stop {FLAG}` exited 0 ({said}), but 30 s after it was resumed the job is {status['state']}",
        "the job finished, or `stop` refused",
    )
