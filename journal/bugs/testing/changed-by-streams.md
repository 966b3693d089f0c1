# Checks that changed with resumable streams

Judged by a tester (a model) who did not write them.

| check | change | verdict |
| --- | --- | --- |
| the simulator's links | They break after the workers' 16 s, and 60 s while opening, where it was 5 and 3 | It is truer, and covers less. A drawn cut lasts about 15 s at most, so random seeds now hardly ever end an open link by its timeout. Resets, and five drills with cuts of 20 to 55 s, still do. Some drawn cuts should pass 16 s |

That tester ran eight jobs of five workers that all send to each other, over TLS, for 24 s each. Connections were reset, or lost all packets or the large ones, about once a second. In four, workers were also killed
and paused; two used relays. All saved the reference's bytes. With 512 MiB and no kill there was no recovery. With 96 MiB there were three, as for a stream that has no room to keep its bytes.
`set`, `stop`, mends and holders' calls were not tried.
