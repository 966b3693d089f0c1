# An adopted doubt outlasts the slow route

**Found by** a tester (a model).

**How it showed.** One listener's route from an antenna broke off, and was 60 ms slower for 6 s. Meanwhile the other two listeners got new disks, or a map named new ones. When the route had recovered, all three heard the antenna on time, and it stayed a gap to the end.
With 354aa458 the gap ends with the slow route.

**Promise.** An antenna is doubted "until the old delay returns" (`docs/clocks.md`).

**Cause.** Read. `Ruling::Wrong` shifts the newcomers' delay by the objector's `late_by`, which was only that one's route. They then refuse frames whose delay has never changed, and outvote the objector once it believes again.

**Test.** `skies/adopted_doubt_outlasts_the_slow_route`.

Open.
