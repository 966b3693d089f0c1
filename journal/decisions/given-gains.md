# Given gains

**Problem.** Every job began with gains of 1, so a scan lost its first two integrations, and a field with no calibrator could not be calibrated at all.

## Where they go

| option | outcome |
| --- | --- |
| As the solver's first estimates | Not built at first; [later added](../bugs/products/given-gains-replaced-by-worse.md) beside the next option. An estimate also has the antenna's power, by which interference is told from a change of gain. A table has none, and a wrong guess would make the solver ignore its fits for 300 s. The first fit would also choose the phase between X and Y anew |
| **The weigher divides by them, and the solver finds what is left** | The solver's rules for "nothing is known, so apply 1" become "apply the given gain" unchanged. Only the error of that 1 differs: 2%, and growing as any unmeasured gain's does. So the existing checks judge it from the first integration |

The price is that the sink `gains` has only what was left. The manifest has the given ones, and the Python package multiplies. They are Base64, since the full array has 307,200, and each is in the network twice.

With `hold`, the solver still fits, for the checks. A user whose table is better than the sky model leaves `sources` out.

## The file

| option | outcome |
| --- | --- |
| calh5 | Python has h5py, but the binary would need the HDF5 library |
| A table of our own, and a converter | Two formats, and a step between CASA or pyuvdata and the next scan |
| **calfits** | astropy writes it. The binary reads a header, an image and one column, in about 100 lines. The crate `fitsrs` was looked at, and would bring nine dependencies |

**A wrong guess.** A file with falling channels was first accepted. pyuvdata 3.2.9 writes one with a rising step, so its frequencies are wrong; the check of the band refused it, and the code for it went.
