# An antenna that went deaf hid a fall of the array's level

**Found by** an independent tester (a model).

**How it showed.** One of six antennas went deaf as all levels fell by 10%. For two integrations the others kept most of their weight, 19% too low with a stated error of 4%.

**Cause.** The band's check [excuses a shared level](science-all-amplitudes-step.md) down to the mean of all checks, since a deaf antenna that takes part lowers the others' checks. Here the channels had left it out, and it still lowered the mean.

**Fix.** In that mean an antenna counts by the share of its checked channels that did not blame it. The simulated nights now pass the channels' verdicts to the band's check, as the solver does.
Steps of one, some or all amplitudes alone keep the same weight as before, to within 1%.

**Test.** `science/deaf_antenna_hides_a_fall_of_the_level`.
