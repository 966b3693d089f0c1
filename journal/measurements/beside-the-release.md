# The present build beside the release, on separate machines

**The questions,** which one machine cannot answer, since its network costs almost nothing: [fe235ffb fell behind](lives-at-full-size.md) where d23b0ef kept up.
With the waits back and packets of three, do the defaults keep up? What do they cost beside d23b0ef on the same machines, by turns? Does balancing leave healthy machines alone?
Do two polarisations run? First on 66 workers with three antennas each, and then at full size, with faults.

66 workers kept up, and so did not show why 400 had not. A packer there has 66 destinations and not 256, and a correlator a 37th of the state. So the same comparison follows at full size, in short nights.
