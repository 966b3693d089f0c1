"""Pickling astropy's `WCS` as it is. Its own way is a FITS header, with 14 digits and one form of the matrix, and
writing that converts the original's units."""

import copy
import inspect
import pickle
import sys
import warnings
from typing import Any

import numpy as np

MATRICES = ["pc", "cd", "crota"]
PARAMETERS = ["ps", "pv"]
TEXT_LISTS = ["cname", "ctype", "cunit"]
# What follows from the others.
DERIVED = "aux axis_types cel cubeface imgpix_matrix lat lattyp lng lngtyp naxis piximg_matrix spec tab wtb"
LOOKUPS = ["cpdis1", "cpdis2", "det2im1", "det2im2"]
SIP = ["a", "b", "ap", "bp", "crpix"]
GRID = ["cdelt", "crpix", "crval"]

Values = dict[str, Any]


def is_wcs(value: object) -> bool:
    """One of a subclass that says itself how it is pickled is not."""
    plain = getattr(sys.modules.get("astropy.wcs"), "WCS", None)
    hooks = ["__reduce__", "__reduce_ex__"]
    return (
        plain is not None
        and issubclass(type(value), plain)
        and all(getattr(type(value), hook) is getattr(plain, hook) for hook in hooks)
    )


def own_pickle(sky: Any) -> Any:
    return _twin_of(sky).__reduce__()


def exact(sky: Any) -> bytes:
    """What `fill` writes over the result of its own pickle. Only a header has wcslib's distortions."""
    package = sys.modules["astropy.wcs"]
    parts = (
        _twin_of(sky).wcs.to_header(package.WCSHDO_all | package.WCSHDO_P17).encode(),
        _core_of(sky.wcs),
        _values(sky.wcs.aux, _attributes(sky.wcs.aux)),
        _values(sky.sip, SIP) if sky.sip else {},
        {name: _values(table, GRID) for name in LOOKUPS if (table := getattr(sky, name))},
    )
    return pickle.dumps(parts)


def _twin_of(sky: Any) -> Any:
    base = sys.modules["astropy.wcs"].WCSBase
    twin = base.__new__(type(sky))
    base.__init__(twin, sky.sip, (sky.cpdis1, sky.cpdis2), copy.deepcopy(sky.wcs), (sky.det2im1, sky.det2im2))
    vars(twin).update(vars(sky))
    return twin


def _attributes(part: object) -> list[str]:
    return [name for name, it in vars(type(part)).items() if inspect.isdatadescriptor(it) and name[0] != "_"]


def _core_of(core: Any) -> Values:
    absent = [name for name in MATRICES if not getattr(core, f"has_{name}")()]
    with warnings.catch_warnings():
        # That `cd` overrides `cdelt`.
        warnings.simplefilter("ignore", RuntimeWarning)
        values = _values(core, [it for it in _attributes(core) if it not in [*DERIVED.split(), *absent]])
    return values | {name: getattr(core, f"get_{name}")() for name in PARAMETERS}


def _values(part: object, names: list[str]) -> Values:
    return {
        name: [*getattr(part, name)] if name in TEXT_LISTS else _plain(getattr(part, name)) for name in names
    }


def _plain(value: object) -> object:
    return value.tolist() if isinstance(value, np.ndarray) else value


def fill(sky: Any, parts: bytes) -> None:
    header, core, aux, sip, grids = pickle.loads(parts)
    package = sys.modules["astropy.wcs"]
    units = {"preserve_units": True} if getattr(sky, "_preserve_units", False) else {}
    sky.wcs = package.Wcsprm(header, key=core["alt"], relax=True, warnings=False, **units)
    sky.wcs.set()
    before = _core_of(sky.wcs)
    if "pc" in core and core.keys() & {"cd", "crota"}:
        # A header leaves out an identity. It overrides the others only once it has been written.
        sky.wcs.pc = core["pc"]
    _write(sky.wcs, core, before)
    for name in before.keys() - core.keys():
        delattr(sky.wcs, name)
    _write(sky.wcs.aux, aux, _values(sky.wcs.aux, list(aux)))
    if sip:
        sky.sip = package.Sip(*sip.values())
    for name, grid in grids.items():
        _write(getattr(sky, name), grid, {})


def _write(part: object, values: Values, before: Values) -> None:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", RuntimeWarning)
        for name, value in values.items():
            if name in before and repr(value) == repr(before[name]):
                continue
            if name in PARAMETERS:
                getattr(part, f"set_{name}")(value)
            else:
                setattr(part, name, value)
