"""Pickling arrays as they are: NumPy's own way parts a view from its base, and may change its byte order."""

import array
import pickle
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

Array = NDArray[Any]


class Arrays:
    """Reduces the arrays of one pickle. Those that share memory do so again, with the same strides."""

    def __init__(self) -> None:
        # By the `id` of an array that owns memory: it, and what stands for that memory in the pickle. That is the
        # array if it is there whole, and None if an array in that memory had to be left to NumPy.
        self._owners: dict[int, tuple[Array, Array | _Blank | None]] = {}
        self.is_needed = False
        """Whether NumPy's way would have changed what any of them holds, or shares."""

    def reduce(self, value: Array | np.void) -> Any:
        view = np.asarray(value)
        if view.nbytes == 0:
            return NotImplemented
        owner, buffer = _owner_of(view)
        is_plain = type(value) in (np.ndarray, np.void) and not view.dtype.hasobject
        is_new = id(owner) not in self._owners
        if is_new:
            is_whole = value is owner and owner.flags.c_contiguous and buffer is None
            memory = owner if is_whole else _Blank(owner)
            self._owners[id(owner)] = owner, memory if is_plain else None
        _, known = self._owners[id(owner)]
        if known is None or not is_plain:
            if not is_new:
                kind = "Python objects" if view.dtype.hasobject else "a subclass of `np.ndarray`"
                raise pickle.PicklingError(f"two of its arrays share memory, and one is of {kind}")
            return NotImplemented
        self.is_needed |= not is_new or not (view.dtype.isnative or view.flags.forc)
        if known is value:
            return _whole, (_bytes_of(view), view.dtype, view.shape, view.flags.writeable)
        start = byte_bounds(owner if buffer is None else np.frombuffer(buffer, np.uint8))[0]
        place = view.ctypes.data - start, view.shape, view.strides, view.dtype
        values = _bytes_of(view) if buffer is None and isinstance(known, _Blank) else None
        whole = known if buffer is None else buffer
        return _view, (whole, *place, values, view.flags.writeable, isinstance(value, np.void))


class _Blank:
    """Memory of which only the views' values are kept. Pages that none of them touches cost nothing."""

    def __init__(self, owner: Array) -> None:
        start, end = byte_bounds(owner)
        self._size = end - start

    def __reduce__(self) -> tuple[Any, ...]:
        return np.zeros, (self._size, "u1")


def _owner_of(view: Array) -> tuple[Array, Any]:
    """The array that a view was cut from, and the buffer of Python's that that lies in, if it can change."""
    owner, step = view, view.base
    while step is not None and not isinstance(step, bytearray | array.array):
        owner = step if isinstance(step, np.ndarray) else owner
        step = step.obj if isinstance(step, memoryview) else getattr(step, "base", None)
    return owner, step


def _raw(view: Array) -> Array:
    return view.view(f"V{view.itemsize}")


def _bytes_of(view: Array) -> pickle.PickleBuffer:
    return pickle.PickleBuffer(np.ascontiguousarray(_raw(view)).reshape(-1).view(np.uint8).data)


def _whole(values: bytes, dtype: np.dtype[Any], shape: tuple[int, ...], is_writeable: bool) -> Array:
    whole = np.empty(shape, dtype)
    _fill(whole, values)
    whole.flags.writeable = is_writeable
    return whole


def _fill(view: Array, values: bytes) -> None:
    _raw(view)[...] = np.frombuffer(values, _raw(view).dtype).reshape(view.shape)


def _view(
    memory: Any,
    offset: int,
    shape: tuple[int, ...],
    strides: tuple[int, ...],
    dtype: np.dtype[Any],
    values: bytes | None,
    is_writeable: bool,
    is_record: bool,
) -> Any:
    # A view that was cut before its base was made read-only can still be written.
    is_locked = isinstance(memory, np.ndarray) and not memory.flags.writeable
    if is_locked:
        memory.flags.writeable = True
    view: Array = np.ndarray(shape, dtype, memory, offset, strides)
    if is_locked:
        memory.flags.writeable = False
    if values is not None:
        _fill(view, values)
    if not is_writeable:
        view.flags.writeable = False
    return view[()] if is_record else view
