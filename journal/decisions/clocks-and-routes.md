# Telling a wrong clock from a slow route

## The problem

An arrival shows only a clock's error less its route's delay. d23b0ef guessed which had changed, with four rules (`has_caught_up`, `has_slipped`,
`has_stepped_back`, `quicker`). Five expected failures showed the price: steps of under 0.25 s forward or 0.1 s back were saved at a wrong time, and so was
any step back within the lateness, after 10 s.

## The rule

A step breaks the sequence of timestamps, and a change of route does not. Consecutive frames are kept. After a break, a run is kept once its quickest frame
comes within 30 ms of a delay that the station has had. The delay is measured at first hearing, or stated. It is in `assembler/route.rs`.

## Options

| option | result |
| --- | --- |
| the delay must be stated, and is 0 otherwise | a trial by another model: four Rust tests and three scripts with unstated slow routes became gaps |
| always accept a delay of 0 as well (argued) | a slow clock that is set right comes back by itself, but a jump by the route's delay is saved at a wrong time. A gap that can be exported is the lesser harm |
| judge by any one frame of the run (argued) | a clock 50 ms ahead is believed at the first packet that is held up by 50 ms |
| accept only the present delay (argued) | a sender that has lagged for some seconds and then restarts is early for good. So the whole range that the route has had counts |
| record delays in the cluster's log (argued) | listeners have different routes and neighbours, and 3,600 first measurements would be as many appends. Each disk has its own; an empty one is outvoted |
| **measured, on the listener's disk** | chosen. The five expected failures pass, one of them with its delay stated |

## What went wrong

- **Strictly consecutive was too strict.** With stalls of up to 1 s and 20% loss, seed 5 of `senders_that_stall_and_restart_lose_only_what_never_came` lost heard frames, as happens if
  a packet is lost just at a stall and the sender stays behind for seconds. A hole of under 30 ms is now no break. Seed 68 still lost frames:
  stalls came at random, and could follow each other for longer than the lateness. After a break that is true doubt, since the frames fall due before any comes on time.
  The test now has one stall every 2 s, one of them at each restart.
- **One frame is no measurement.** `killing_each_capture_in_turn_leaves_no_gap` failed once. Reading showed a way: the first frame that a restarted capture hears is a late repeat, and all
  after it are early for good. The delay is now the quickest of half a second.
- **The checksum notes could not go.** A second, slower path that takes over gives the same timestamps at the same moments as a step back. Only the samples differ.
  Every kept frame now has a note of its first 64 bytes, where one in 10 ms had a whole checksum.
- **Kernel times need the tick to follow them.** With a backlog in the socket, the clock would coast past frames that are unread. So the listener is ticked with the
  moment to which the socket has been read. That replaced `is_behind`.
- **An entry of its own for the delay** cost 64 bytes every 10 s, and the delay now shares the sender's. Those few bytes were enough to fail three checks of full disks: seeds 13 and 233
  were still reading their backlog when their time ran out, and the drill of disks that are too small had 24 whole seconds of 600. So those checks depend on the moment at which a disk fills.
- `HOLDS_FOR` could not simply be dropped, or a date that is set later would make gaps. A check now holds until the date moves against the monotonic clock.

## What still looks alike

A clock that is wrong at first hearing, within the lateness; a step that a change of delay hides at the same moment; and an antenna that returns from a silence a little behind,
and is set right within the lateness and 0.5 s, which is also how a stall with lost packets looks.

A sender's bursts are such a change of delay. With bursts of 0.1 s, a step forward of 0.1 s was saved at a wrong time for good, as by d23b0ef.
A program could tell, since a burst's last frame comes early after a step, and on time after a loss. Three tries failed before [one worked](judging-bursts.md):

| tried | result |
| --- | --- |
| hold every run until it gains under 7.5 ms in 30 ms, and judge it by its quickest frame | catches bursts at twice the sky's pace too. But a sender that catches up is held for a second: seed 5 of `senders_that_stall…` lost 3 frames, and seed 35 lost 42 |
| hold every run until it gains under 30 ms in 30 ms | the simulator's seeds 13, 53 and 298 were `Stuck`. The cause was not found |
| the same, on uneven routes only (39070519) | catches the first case, and 42 nights with bursts or jitter lose only their lost packets. It misses 50 ms bursts at five times the sky's pace, longer ones at twice, and a restarted listener's first burst |

## The check of the date failed open

`is_date_right` was false both for a wrong date and for one that nobody had answered about. So after a timer of 1 s a listener drafted a lone antenna
that disagreed with a right date. With answers held up for 5 s, 250 mistimed frames were read (`a_wrong_clock_is_not_believed_while_answers_about_the_date_are_late`).
That would explain one wrong answer of `long_pause_saves_a_mistimed_lone_antenna` under load, but that run was not traced.

The verdict is now yes, no or unknown, and frames wait while it is unknown. Thinking it through showed three more ways to a false no. They were argued, not seen:

| way | rule |
| --- | --- |
| another antenna's route, or all its listeners, are over 0.2 s late, so it seems to disagree with the date | it sides with whichever it is nearer to, the date or the lone antenna |
| a later check, made under load, overturns a yes | a yes holds until the date is set |
| the others answer that they hear nothing, just before they begin, and later answers are late | silence counts from the third round, and only if each antenna has a listener that answers |

The price falls on a machine whose date is wrong, which hears one antenna, and which is cut off before its first answer. Its frames wait in memory, so a long cut makes a gap.
A cut of 5 s makes none (`a_wrong_date_makes_no_gap_while_answers_about_it_are_late`).

## What a trial from outside found

Another model sent 14 schedules of 13 s to three workers, on this rule and on d23b0ef.

| schedule | result | change |
| --- | --- | --- |
| a route gets 0.15 s quicker, and drops one packet as it does | a gap for the rest of the night, where d23b0ef lost one frame | a short hole is no break for frames that have overtaken either |
| two of six antennas are doubted, and the others' sender restarts | 3.7 s of both were saved at a wrong time | stations that outvoted a time still count while they are silent |
| three of four routes are 0.2 s slower for 8 s; later the fourth clock steps by 0.1 s | saved at a wrong time, since the median had moved, and the fourth's least delay with it | only a station's own arrivals lower its least delay |
| a route drops 0.1 s and comes back 60 ms slower; or a lone sender restarts 0.1 s later | a gap until `--remeasure`, where d23b0ef kept all | none: a clock that steps back during the outage looks the same |

The unit tests had frames of 8 bytes, so the step by which `quickest` follows a slower route, a 64th of a frame, was 0 in all of them. They now have 64.
That showed one more loss: when a sender of most antennas lagged and then restarted, the remaining antenna was doubted for good.

`slow_route_shuts_out_a_timely_antenna` failed on a crowded machine, where its sender lagged. An antenna that returned from a silence meanwhile was judged by the others' quickest frames,
and 6 of 60 simulated nights lost up to 11 s. The others' present lag now excuses a new run, but not one that is already in doubt, which any stall would then end.
