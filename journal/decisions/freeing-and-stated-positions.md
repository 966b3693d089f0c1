# What later products need

## Freeing

**Problem.** An hourly `export --free` freed the manifest, which is written once, so no later product could be made.

| option | outcome |
| --- | --- |
| Spare only the manifest | Not built. Each sink would still be cut where it happened to be saved, so the integration in progress would lose its first weights, and the next two their applied gains: up to three integrations an hour that no product could hold |
| **Export all, but free every timed sink only up to one whole integration, and solutions two before it** | The later UVH5 and filterbank equal those of an unfreed twin from just that integration on (`test_freed.py`) |

`dawn` used to refuse any freed night. It now writes the rest, but still refuses one that was freed unevenly, since it would exit 0 with visibilities in no file.

## Positions

**Problem.** UVH5's phase centre was worked back from a direction with ERFA, though kahn's own simpler model had made that direction. They differ by up to 0.1″, so two nights became two fields.

| option | outcome |
| --- | --- |
| Save the stated numbers in the manifest | Not built. It leaves out stored nights and `set --point`, whose changes hold only a direction |
| **Undo kahn's model exactly, and round to 1e-9 degrees** | 205 positions on three dates come back equal. It costs a second copy of the model's constants, which that test ties to the first |

## A band from 0 Hz

A sweep to channel 0 never ends there, and near it the default search fell to measures of 5e-16. Refusing would have stopped imaging too. So a search has a first channel, by default the lowest
from which a measure of 3 fits in the usual sweep. A floor of 10 was considered; by arithmetic it would drop over a third of an ordinary 2.5 MHz band at 40 MHz.
