# The size of a packet

**The problem.** With three antennas in a packet, a block of the full array makes 102,400 tokens, at about 3 µs each. At d23b0ef,
prototypes with packets of 30 gained 0.95 to 1.11 in CPU with shared memory, and 1.22 to 1.27 with TLS.

**The rule.** A packet has three inputs, six from 800 inputs, and nine from 1,200. Nine live antennas are reckoned to take 0.85 of a core.
The size is a parameter of the beamformer and the correlator, and is three in a stored job that doesn't state it.

**Not chosen.** A size that follows the cluster would change the network, so a job could not be run again on other workers.

The rule's own gain is not measured.
