# Relays by default

## Problem

[Streams](resumable-streams.md) could go through a third worker, but that was off. A starved machine looks just like a dead path, and each doubt asked up to five relays, at a handshake each.
On 400 workers with no dead path, that build abandoned 2,657 handshakes in 41 s to take 3 relayed paths. Paths that drop only large packets added 1.15 s of lag. The store, etcd and gatherers had no relays,
nor had a target to which the relay had no stream.

## Decision

**A relay is tried only if somebody hears the target both just before and just after it ignores a direct dial.** A starved machine is silent to everybody, so it never meets that.

Those who are asked are *witnesses*: eight peers, to which a worker keeps connections once it has had a doubt. A question is one small packet. The witness dials the target, whose program must answer a keyed hash,
so nobody shakes hands. All who ask share that dial, and a witness that doubts the target itself makes none. The same answer proves that the target is a member, so a relay needs no stream to it.

| other rules | why not |
| --- | --- |
| stop at the first relay that doesn't hear it | a tenth of the relays don't, when a tenth of the pairs are silent |
| ask with a keyed hash in place of TLS | as many dials as before |
| go by when the witness last heard it | an idle pair has nothing to go by |
| questions by UDP | another port for firewalls |

### Starved machines

`bench/streams.py --spells`: 16 workers for 20 s, of which 15 are held up as the 15 worst of 202 recorded machines were. One run each, on a busy machine.

| meanwhile | build | dials | new paths | of those, relayed | relays asked | witnesses called |
| --- | --- | --- | --- | --- | --- | --- |
| their kernels answer | each | | 0 | 0 | 0 | 0 |
| their packets are lost too | no relays | 1,091 | 188 | | | |
| | the old relays | 7,361 | 246 | not counted | not counted | |
| | a witness must hear it | 4,474 | 708 | not counted | 405 | 456 |
| | **before and after a direct dial** | 2,822 | 290 | 4 | 10 | 402 |
| | that, and a silent witness is dropped after 0.3 s | 2,811 | 193 | 3 | 4 | 709 |
| | **that, but after 1.5 s** | 2,948 | 286 | 2 | 5 | 519 |

My first rule was only that a witness must hear the target. It was wrong: a machine that wakes answers the witness at once, while the lost direct dial waits a second. So relays won, froze in their turn, and were left again.
A silent witness must be dropped, or a firewall that forgets its connections leaves a worker with none. So the handshakes with witnesses remain, at under two a second for each worker.
The last three rows also have about 700 dials that come with no loss too. They began with the second gatherer, and are not traced.
Real hosts delay packets and seldom lose them, so the lower rows are a bound.

### Lag

Each stream finds its dead path only once it has sent something. Tokens reach the next hop only when the last is repaired, so the waits added up: samples, the corner turn, then output.
Two things now cut that. The other streams to the same peer follow at once. And for a second after any relay was needed, every stream of its three workers is probed, and doubted after one look in place of three.

Seconds added to the worst beam's lag, in a live night of 28 workers with a tenth of the pairs cut. One run each, on a busy machine. No run replaced a worker or the leader, and all saved the right bytes.

| build | both ways | one way | large packets | changing every 3 s | three workers, with the leader, half cut off |
| --- | --- | --- | --- | --- | --- |
| one witness's word, and following | 0.48 | 1.00 | 0.52 | 0.96 | 0.82 |
| that, and probing | | 0.51 | | 0.84 | 0.63 |
| the direct dial between two words | 0.89 | 1.04 | 0.93 | 0.78 | 0.58 |
| that, and doubting sooner | 0.62 | 0.54 | 0.97 | 0.58 | 0.59 |

Two workers that lost S3 and etcd added 0.08 s, and the leader 0.62. Freezing the leader's relay then added 0.68, and killing it 0.64; in a tester's run, a frozen relay added 2.0.
Losing a tenth of the packets to the store drew no relay.

### The store and etcd

Their connections cannot be resumed, since a server knows nothing of offsets. So the silent ones are reset, and the calls are made again through a relay. etcd moved from `reqwest` to the client under S3, so there is one dialler.
A server is relayed only if none of its sockets has been answered lately, or a full link would have its puts begun again for one lost dial.

### Kept bytes

By reckoning, 400 streams that are acknowledged every 4 s keep 60 MB of an allowance of 64, and all begin together. One that has forgotten bytes cannot leave a dead path.
So while half of the allowance is used, records ask to be acknowledged at the next look.

## What stays

- **The blaming of paths.** I meant to delete it, but relays do not bridge a firewall that refuses, loopback, or a stream that has forgotten bytes. If one worker is behind such a fault, only the count of broken paths keeps the leader from replacing each of its peers in turn.
- **`DIAL_TIMEOUT` and its loop.** A stream has no identity until its first connection has opened, and I had no measurement to shorten the minute by.
- A worker that starts with no path to the leader knows no witness, and one with none to the store lacks the key. A server that answers dials and loses large packets is not relayed.
- Only a direct refusal proves death. So a worker whose relayed peer exits waits for a timeout: a drain beside silent pairs stood a night still for 3.6 s.
- What streams cost in CPU is still not traced.
