# The history check on four MinIO servers failed now and then

One failure left only its last line: `why` had exited 1 at 87.8 s, since "the job `stuck25` is not running". Another run broke `store_serves_again`.
Repeating the short run with seed 3 found five causes.

1. **`why` refused a job that had just ended, or was between runs.** The promises allow it to fail only with no leader, and no user can avoid that race.
   The leader now answers with the reason. Excusing the refusal in the check would have left `why` useless for a paused job, which is when it is wanted.
2. **A withheld object was dated by the start of the search for it.** The search began at 36.2 s and a server was killed at 37.0 s. So a lock of 24 s had no fault
   before it, and counted as endless. It is now dated by when it was found.
3. **A job can need a withheld object, and still go on before it is served.** A feeder waited 26 s for one, and named it. It then went on, probably since the job had freed those bytes.
   The check now excuses a wait that names an object which `curl` cannot get either. That is a wider excuse than before.
   Ending the feeder's read as soon as the bytes are freed was not tried: it would compare fewer of them.
4. **The recorder killed its clients after 100 s, while locks may last until 160 s.** Several runs took 150 s, as their last `cat` waited.
   No job or follower was seen to need such an object that long, but one that did would have failed a check that means to excuse it. The recorder now waits for it.
5. **A starved machine breaks the 15 s**, which is a known break and remains. `skewed` and `lagged` replay slowly, and MinIO's puts outlast a feeder that is killed every 6 s.
   With under 10% of eight cores withheld by the host, the longest pause was 3.1 s. With about 45% it was 17 s, and 35 s in the run on one MinIO server.

**Wrong guesses.** That the last line was the whole failure: it belongs to the last verdict, and a starved run ended with the same line at 88.4 s, with `pauses_end` broken too.
That the check's probes overload MinIO: three starved runs without them took 140 to 170 s of CPU, against 146 to 187 s, and two still broke `pauses_end`.
That d23b0ef was sturdier: side by side on four cores each, both passed two runs of three.

**After those fixes** (f666a354, alone on the machine), three of seven short runs passed. The four others broke `pauses_end`.
In each the host kept over a third of the CPU, and MinIO refused writes for 17.5 s after the power cut. Confining the run to eight cores did not help: one of three.
MinIO uses most of the CPU, about four cores after the restart against the workers' one and a half.

One run of 200 s (seed 635069) broke only `commands_ride_out_faults`: `submit` exited 1 after two servers had answered its puts with 503 `SlowDownWrite`.
That run also had 15 s in which no server took a write. Whether the two coincided is not known, since its record was not kept. The check is unchanged.

**It can fail on a calm machine too:** one of ten runs did. After a server was destroyed, one job stood still for 15.8 s, and another for 15.5 s before it grew. All output was right.
MinIO withheld an object for 16.3 s in that run, so both probably waited on its locks, but the check tied neither to one. That record was not kept, and nine runs made to get another all passed.
