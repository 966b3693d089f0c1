# Where the time goes at full size

**The question,** which one machine cannot answer, since its network costs almost nothing: with 1,200 antennas on 400 workers, do the machines compute, send, use their disks or wait?
How far is a night from the least time that they could need, and which machines are last?
