# Failure domains

**Problem.** In a map of 1,200 antennas, 111 had two listeners among 20 neighbouring addresses, as in a rack. Three places compared IP addresses to keep things apart, each in its own way,
and the leader's standby could be on the leader's own machine.

## One measure

`Whereabouts::shared_risk` counts 1 for another worker in the same domain, and 2 if that is also on the same machine. Listeners, their stand-ins, spares, keepers and the standby all go where it is least.
The other options were argued, and not built.

| option | why not |
| --- | --- |
| A domain replaces the address as the key | With every worker in one rack, two copies could share a machine, which is worse than naming nothing |
| The address always wins over the name | A rack's loss could not be rehearsed on one machine |
| Levels, such as room, rack and machine | Nobody has asked to survive two at once |

## How holders know

A holder picks a stand-in without the leader, so it needs the others' domains.

| option | verdict |
| --- | --- |
| Each says its domain when it is greeted | Always fresh. But a holder could only learn that there is no better one by greeting all 400, and it would greet the lost rack's machines too |
| Each worker appends its own to the array's log | 400 writers race at dusk, and every record wakes every worker |
| **Whoever sets the map records them** | One record, and none if nobody names a domain. A worker that moves to another rack needs a new map anyway |

## Spares

They were the leader and the highest addresses, which is one rack. The standby would then have been a busy listener. They are now dealt over the domains. That takes no more of them:
a domain of k with j spares in it loses k − j seats and j spares, so k spares are enough either way.

Their default number stays one in 26, and `kahn map` says when that is fewer than a domain. Raising it to the largest domain would leave half of a cluster of two racks idle, to spare a restart from floors, which loses nothing.

## What a lost domain costs

`live/lost_rack_takes_two_listeners_or_restarts_the_night`, with four domains, a quarter of the workers spare, and a lateness of 2 s. These are single runs on four shared cores. None lost a frame or restarted another worker.

| a domain's workers; antennas | lost | paused, by the `recovery` event | until the sky of 1 to 2 s after the loss was saved |
| --- | --- | --- | --- |
| 4; 36 | killed | 26 and 64 ms | 1.8 s |
| 4; 36 | killed, with the leader | 3.5 s | 3.7 s |
| 4; 36 | frozen, with the leader | 6.1 s | 6.4 s |
| 20; 60 | killed, with the leader | 4.3 s | 5.5 s |
| 20; 60 | frozen | 0.4 s, once noticed | 6.4 s |

A new leader does not know that the others are dead, and waits for them to join. That is probably most of its 3.5 s.
