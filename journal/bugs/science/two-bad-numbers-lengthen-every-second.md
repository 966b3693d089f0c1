# Two bad frame numbers lengthened every second of a VDIF file

**Found by** a tester (a model) who was asked to break the counting of a rate from all over the file, which had caused it. No release has it.

**How it showed.** A file stated no rate, and two of its 3,000 frames had a number that no second has. About 2,800 frames played at a wrong time, and the true `sample_rate` was refused.

**Cause.** The highest number that two seconds reached was believed, however many ended lower.

**Fix.** A second that ticks late is followed by one with no first frame, so seconds that are followed by a first frame outvote it. A number with no neighbour counts only just beyond its second's others.

**Test.** `science/two_bad_numbers_lengthen_every_second`.

**What failed.** Believing no lone number. A file that lacks the last frame but one of every second was then counted short.
