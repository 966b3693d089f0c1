# Authenticated connections

400 workers connect all to all, and on one machine every byte of a corner turn crosses loopback. So a
handshake has to be cheap, an idle connection small, and local traffic free of the cipher.

## Measurements

`cargo run --release -p kahn-transport --example stream_speed`, on a shared AMD EPYC virtual machine with
VAES. One thread plays both ends over loopback, so each figure counts sender, receiver and kernel. Ranges
cover two to six runs.

| | GB per CPU-second | handshake | an idle end |
| --- | --- | --- | --- |
| **plain, after a challenge** | 5.8 to 6.6 | 64 to 92 µs | under 1 KiB |
| TLS on ring (c548d5b) | 1.46 to 1.47 | 398 µs | 25 KiB |
| **TLS on aws-lc** | 1.48 to 1.55 | 303 µs | 26 KiB |
| TLS on aws-lc, reading 64 KiB ahead (1cb70f4) | 1.42 to 1.54 | 302 to 344 µs | 21 KiB |

Plain TCP is four times cheaper, which pays for the second path.

I began with ring because it builds faster. aws-lc needs no CMake any more, shakes hands a quarter faster,
and rustls has deprecated its ring provider. It serves object_store too.

rustls asks for small reads, and I guessed that those system calls were the gap between TLS and plain.
Reading ahead changed nothing in alternating runs, so it went. In a profile the cipher is only a fifth of
the time; the rest is copies and the kernel's TCP. Kernel TLS is the next thing to try.

## Identity

All members share one Ed25519 key, shown as a raw public key (RFC 7250). An X.509 certificate would bring
dates, names and a generator, only for all three to be ignored. Resumption is off, as connections last long.

The loopback proof covers both socket addresses, so another local user can't relay it. That also stops an
SSH tunnel, whose far end may not be local at all, so a client whose challenge fails dials again with TLS.

## Strangers

A semaphore on handshakes would let a few silent peers hold every permit until they time out. Instead the
oldest of 1,280 pending handshakes gives way to a new one, and a peer may send only 4 KiB before it is trusted.

With the link between two network namespaces cut, both ends of an idle TLS connection failed 5.1 s after it
was opened.
