# The band is a value, and the recordings give it

**Problem.** The sample rate and the centre frequency were constants. A DADA file at 320 MHz was saved as 150 MHz, files at
2.5 and 16 MS/s were correlated with each other, and a lower sideband came out mirrored, all with exit 0.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How the band reaches a stage | `Band` is a parameter of every stage (6a3376d), left out where it is the default. Its fields have defaults, so more can be added | A setting of the whole job: the runtime has none, and a stage's output would no longer follow from its parameters |
| Where a lower sideband is turned round | In the channelizer, by swapping each sample's parts. That is a conjugate and a quarter turn that all antennas share, and is exact for -128 | In the reader: live input and users' sources would each need it too, and dumps would not be raw. Reversing the channels afterwards: it also needs a conjugate, and moves the centre by one channel |
| Which of header, file and option wins | None. All that speak must agree | A precedence hides the wrong one, which is the fault that this set out to end |
| A `start` far from the recordings' date | Refused, with the `--start` that fits. It used to be a warning | Taking the recordings' date: a recorder's clock can be the wrong one |
| A recording that ends early | Zeros, until the last one ends | Ending with the shortest, as before: one dead recorder threw away the rest of the night |

VDIF states no sky frequency. At 2.5 MS/s, 150 MHz is still assumed, since that is the instrument that the defaults
describe. Any other rate shows that this is another instrument, so an array file must then give the frequency.

## The half step

8-bit VDIF is centred on 127.5 and is read as code minus 128, so every antenna has the same offset. At a deviation of 16 it is
about 0.3 of the centre channel's noise: too weak for the kurtosis filter, and fully correlated.

- Adding half a step for VDIF cannot be done in 8 bits. Done later it would be wrong for files that are centred on 128, as
  this project's own are, and it would miss a digitizer's own offset.
- Always subtracting a channel's mean would change the seeded sky's bytes.
- Chosen: subtract the mean of channel 128 (and of channel 0, where real samples put it) if its power is over 40 times that of
  chance and under twice the noise. It looks at 2,048 of a block's 262,144 values and needs no parameter. The seeded
  sky's tones, at ten times the noise, stay and are flagged.

The worst channel's coherence between two independent antennas is now 0.031, against a median of 0.010, and is not the
centre one. With 3 antennas, seed 7 and 22 s, all sinks but the manifest have the bytes of 82c55b8.

## Real samples

A half-band filter has every second tap zero, so the real part of the result is every second sample, and the imaginary part a
Hilbert transform of the others: 32 multiplications for each output, and no delay to correct. The sign that shifts the band is
counted from the observation's start and not the file's, or a file that starts an odd number of samples late would be out of
phase. On the real recordings that `baseband` ships it is within 5% of one long Fourier transform, rounding included, over 94% of
the band. It takes about 16 ns for each output in a build with debug assertions, or 4% of a core at 2.5 MS/s. No other filter was built.

## Found on the way

EDV 4 was listed among the headers that state a sample rate. Its word 4 holds the length of a mask of valid channels, which
would have been read as a rate of 65 MS/s or more.

TOML's reader drops the surplus values of a fixed list, so `position = [1, 2, 3, 4]` passed. The file is now also read through
a table, whose conversion refuses them in every list.
