# Deadlocks across lives, and judging floors

## The problem

A new life loses probes and sets positions back, and the detector's proof assumes neither. Floors are spread over workers with no
record in the log, and a wrong one mostly costs only a fallback, which no check of output sees. A small model had shown thirteen simpler
rules to fail, so the simulator had to be able to see each of them in the real code.

## Stopping a stuck process

| option | outcome |
| --- | --- |
| stop it at once | A life that is replaying stops early, and output is missing |
| name each process's positions | Right in the model. Not built: a proof would carry a position for each of up to 100,000 members, and every burst would need a limit |
| name the epoch of the proof (chosen) | A life of that epoch is at its last position already. A later one replays to a stuck mark, or its deadlock is proven again |

The same order stops loops that feed no sink. The leader has no positions for those, so the second option would not have served them.

A sink whose inquiry is lost asks again, but keeps the time at which it first asked. Otherwise a new epoch every few seconds would hide
a worker that never answers.

## What the simulator checks

Checking only the floors that a fault happens to restore would try few sets. So each reported floor is checked against every floor from
which a neighbour could still start. Most drawn jobs ended before a floor could rise, so a fifth of the seeds now follow the clock.

The simpler rules are planted in the product, behind `Planted::is_on`, which is constant without debug assertions. A cargo feature would
have reached the release build whenever the workspace is built together. Rewriting messages in the simulator cannot plant the rules
that are about what a detector or a keeper remembers.

Directed drills catch some rules at once and others seldom. In the first try, of 40 seeds each: an early release, a floor without tokens
and a close that releases, 40; an attachment that releases, 38; tokens of an old life, 10; its news, 7; a kept proof, 7; a lasting hold, 3.
Three were not caught at all. Dropping replayed tokens only causes a restart, so that had to count as a failure. Stopping any life does harm only if
a backlog lies behind the stuck process. Old probes need slow messages.

## What it found

A keeper's seal was a flag on its copy. The leader has that copy dropped once the new life's floor is kept, and the seal went with it.
A replaced worker that ran on then had its next floor kept, and released tokens that its successor needed, to a writer that had not had the
news. The keeper now remembers the seal.
