"""What `give-up` says is lost."""

from _leads_live import FRAME


def lost_frames(cluster, name, station):
    ranges = [event["ranges"].get(f"antenna_{station}", []) for event in cluster.events(name, "lost")]
    return [frame for pairs in ranges for low, high in pairs for frame in range(low // FRAME, high // FRAME)]
