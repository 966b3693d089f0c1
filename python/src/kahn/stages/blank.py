"""An allocator for NumPy whose `np.empty` gives zeros, so that two firings can be compared by all their bytes."""

import ctypes
import functools
import importlib
from ctypes import PYFUNCTYPE, c_char_p, c_size_t, c_void_p, py_object

# Places in NumPy's C API, which never change.
SET_HANDLER, GET_HANDLER = 304, 305
CAPSULE = b"mem_handler"

Malloc = PYFUNCTYPE(c_void_p, c_void_p, c_size_t)
Calloc = PYFUNCTYPE(c_void_p, c_void_p, c_size_t, c_size_t)

_pointer_in = PYFUNCTYPE(c_void_p, py_object, c_char_p)(("PyCapsule_GetPointer", ctypes.pythonapi))
_capsule_of = PYFUNCTYPE(py_object, c_void_p, c_char_p, c_void_p)(("PyCapsule_New", ctypes.pythonapi))


class _Handler(ctypes.Structure):
    """`PyDataMem_Handler`."""

    _fields_ = (
        ("name", ctypes.c_char * 127),
        ("version", ctypes.c_uint8),
        ("context", c_void_p),
        ("malloc", Malloc),
        ("calloc", Calloc),
        ("realloc", c_void_p),
        ("free", c_void_p),
    )


def use_blank_memory() -> None:
    """From now on, in the current `contextvars.Context`."""
    PYFUNCTYPE(py_object, py_object)(_api(SET_HANDLER))(_handler()[0])


def _api(place: int) -> int:
    table = _pointer_in(importlib.import_module("numpy._core._multiarray_umath")._ARRAY_API, None)
    return int(ctypes.cast(table, ctypes.POINTER(c_void_p))[place])


@functools.cache
def _handler() -> tuple[object, _Handler]:
    """Arrays refer to it until Python has ended, so it is never freed."""
    usual = PYFUNCTYPE(py_object)(_api(GET_HANDLER))()
    own = _Handler.from_buffer_copy(ctypes.string_at(_pointer_in(usual, CAPSULE), ctypes.sizeof(_Handler)))
    calloc = own.calloc
    own.malloc = Malloc(lambda context, size: calloc(context, size, 1))
    ctypes.pythonapi.Py_IncRef(py_object((own, usual, CAPSULE)))
    return _capsule_of(ctypes.addressof(own), CAPSULE, None), own
