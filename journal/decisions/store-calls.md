# A slow store, and few large calls

## Problem

On 400 machines, kahn cost a store of 40 MinIO servers nearly 30 core-seconds for each second of sky, where the same bytes in puts of 8 MB would
cost 8. A put of 64 KiB costs such a store 54 ms of CPU, one of 8 MB 268 ms, a HEAD 16, a listing 61 and a delete 48.

And some server is always slow. It holds up about a tenth of all keys, through every address. Saved beams were 11 to 21 s late, and workers were
blamed for it.

## Overtaking a slow put

A late put was already made again under a spare key, but after 2 s, or up to 12 s if any call had been slow in the last minute, and three times at
most. Small output also waited for the put before it.

The delay now comes from a smoothed mean and deviation of the calls that *won*, for each kind and size of call. A slow key never wins, so it leaves
the delay short. A store that is slow throughout lengthens it after one call. A call that times out counts too, or an overloaded store would get
every put several times for ever.

At first the gap doubled after each attempt (4c8a752). With a tenth of keys slow, one put in a thousand needs a fourth attempt, which then starts after seven
delays. It now doubles after every second attempt, so the fourth starts after four.

| a paced night of 16 antennas on six workers, with a tenth of keys held for 25 s | worst lag of the saved beam | rollbacks |
| --- | --- | --- |
| 82c55b8 | 10.2 s | 1 |
| measured delay, doubling, one small put at a time (4c8a752) | 9.4 s | 0 |
| also slower doubling, several puts in flight, and gathering (3489720), two runs | 4.3 s, 2.7 s | 0 |
| that build with no slow keys | 2.0 s | 0 |

All ran on a machine that was loaded to twice its cores. The three changes of the third row were not timed apart.

## The log records the key that won

Every attempt at output gets a random name, and the winner's goes in the log. So a read needs no listing, and a name is never used twice, even after a
[restore](store-identity.md). The losers are deleted half a minute later.

A manifest names its own object, which is why [this was not done before](store-and-log.md#a-repeated-put-lost-saved-output). It now comes first in
its object, and its lines for that object name none and count from its end. A large part's earlier objects keep fixed names and spare keys, or the manifest would have
to wait for them.

The HEAD after a put guards against a key that MinIO leaves locked for two minutes. Recording the winner does nothing about that, so it stays for what a job may
wait for: checkpoints and live input. No job reads its output back, and `cat` already waited that long, so there it goes.

Deleting lists each folder once, and then takes a thousand keys a request. Against a mock server that throttled, 1.5 million objects took under 3,100 requests.

## Gathering

Most calls were small: 120 workers' weights and 32 workers' beams each 0.75 s, and 400 parts of each checkpoint. Only the last option was built.

| option | verdict |
| --- | --- |
| hold small output longer | it must be saved within a second |
| place small sinks together | it does nothing for checkpoints |
| send the bytes to the leader with the report | 23 MB/s on the thread that beats |
| **offer them to one worker in fifty, which puts what comes within a window as one object** | it sits below the protocol: a request's answer is just an object and an offset |

Nothing depends on a gatherer. If it fails, has no memory or is late, the worker puts its own bytes.

A window as long as the gap between outputs would double their wait. So workers send at multiples of the gap by the date, and the window is an eighth of it.
Clocks that differ cost calls and nothing else.

`bench/store_calls.py` has the observation's sinks but for the dumps, and as many processes, with one MinIO on the same machine. Figures are for a second of sky, from one
run each. "Priced" puts the costs above on the calls and the objects' sizes. The machine was overloaded, so the lags mean little.

| 100 workers, a quarter of the sinks | puts of output | other puts | HEADs | listings | delete requests | priced cores | that MinIO's cores | median beam lag |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 82c55b8 | 78 | 96 | 175 | 97 | 96 | 23.9 | 1.07 | 0.43 s |
| 695374e without gathering | 89 | 107 | 107 | 6.6 | 1.4 | 18.9 | 0.76 | 0.45 s |
| 695374e | 11 | 3.1 | 3.1 | 8.3 | 1.2 | **2.8** | 0.28 | 0.51 s |

| 400 workers | puts of output | other puts | HEADs | listings | delete requests | priced cores | that MinIO's cores | median beam lag |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 82c55b8 | 192 | 39 | 222 | 67 | 75 | 27.3 | 1.67 | 1.2 s |
| 3489720 | 51 | 8.2 | 4.6 | 3.8 | 0.6 | **9.4** | 1.22 | 0.8 s |
| 695374e | 49 | 2.3 | 4.2 | 3.8 | 0.6 | **8.7** | 0.80 | 1.0 s |

The runs of 400 began counting a moment after the job started, so their other puts may be low by up to 9, which is 0.9 priced cores. One run of 400 without gathering did
not end in 200 s, while the machine's load was ten times its cores, and was not looked into.

The HEADs and listings, which were the first suspects, gave a fifth. Gathering gave the rest. Of what is left at 400, about 5.7 cores are the visibilities' own puts of 5.8 MB.
The dumps would add about 2 to every row. None of this has been measured on a real erasure-coded store.

## Watching the log

The leader read the log 40 times a second to find clients' records, and each waiting client 10 to 100 times. They now watch etcd's `last` key. A watch is only a hint that
ends a wait, and a linearizable read always follows, so one on a member that has fallen silent costs no more than its timeout. etcd keeps a watch open after the client has ended
its half of the stream, so the unary client needed only to read its reply in pieces.

## Repeats that overloaded the store

Six attempts for each late call drowned a MinIO that was already behind. A process now repeats six calls at a time in all;
[the history check](history-check.md#what-it-found-1) has the evidence.
