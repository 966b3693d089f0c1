"""A job that falls behind, since its commands hang until a file is made."""

from antennas._nights import *


def hanging_job(cluster, name, stations, start, seconds=None, work="cat"):
    """Returns its network's file, and the file that lets it go on."""
    processes, channels, repaired = {}, [], cluster.dir / "repaired"
    for station in stations:
        antenna = {"station": station, "sample_rate": RATE, "start": start}
        antenna |= {"samples": seconds * RATE} if seconds else {}
        command = ["sh", "-c", f"until [ -e {repaired} ]; do sleep 0.2; done; {work}"]
        processes[f"antenna_{station}"] = {"kind": "live", "size": 2 * RATE, "antenna": antenna}
        processes[f"copy_{station}"] = {"kind": "command", "command": command, "size": 2 * RATE}
        processes[f"out_{station}"] = {"kind": "sink"}
        channels += [
            {"from": f"antenna_{station}", "to": f"copy_{station}"},
            {"from": f"copy_{station}", "to": f"out_{station}"},
        ]
    network = {"name": name, "lockstep": True, "processes": processes, "channels": channels}
    return cluster.network_file(network), repaired


def moved(cluster):
    return list(cluster.dir.glob("**/backlog/*"))
