"""Pickling arrays as they are: NumPy's own way parts a view from its base, and may change its byte order."""

import array
import itertools
import pickle
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import numpy.rec  # Until it is imported, cloudpickle takes `np.recarray` for a class of the user's.
from numpy.lib.array_utils import byte_bounds
from numpy.lib.stride_tricks import as_strided
from numpy.typing import NDArray

from .tables import own_attributes

Array = NDArray[Any]


class Arrays:
    """Reduces the arrays of one pickle. Which of them share memory is known only at its end, so if any do, it is
    made again with `again`. They then share it after a restore too, with the same strides."""

    def __init__(self, shared: dict[int, Array] | None = None) -> None:
        # All are by the `id` of an array that owns memory.
        self._shared = shared or {}
        self._spans: dict[int, tuple[Array, list[tuple[int, int]]]] = {}
        self._changing: set[int] = set()
        # What stands for that memory in the pickle: the owner, if it is there whole.
        self._memories: dict[int, object] = {}
        # Those whose own values fill it.
        self._whole: set[int] = set()

    def over(self, memories: Sequence[tuple[Array, object]], whole: set[int]) -> "Arrays":
        """For another pickle, in which the views of these owners lie in what stands for their memory."""
        other = Arrays(self._shared | {id(owner): owner for owner, _ in memories})
        other._memories = {id(owner): memory for owner, memory in memories}
        other._whole = whole & other._memories.keys()
        return other

    def again(self) -> "Arrays | None":
        shared = {
            key: owner
            for key, (owner, spans) in self._spans.items()
            if key in self._changing and overlap(spans)
        }
        return Arrays(shared) if shared else None

    def owners(self) -> set[int]:
        """The `id`s of the arrays whose memory has been met."""
        return {*self._spans, *self._shared}

    def reduce(self, value: Array | np.void, is_state: bool = False) -> Any:
        """A stage stays packed as it was, or its job would not resume."""
        view = np.asarray(value)
        in_parts = is_state and _loses_by_own_pickle(value)
        if view.nbytes == 0:
            return _in_parts(value) if in_parts else NotImplemented
        owner, buffer = (value, None) if type(value) is np.ndarray and value.base is None else owner_of(view)
        if id(owner) in self._shared or buffer is not None:
            return self._as_view(value, owner, buffer)
        if in_parts:
            return _in_parts(value)
        # A masked array's own pickle has only a soft copy of its mask.
        if isinstance(value, np.ma.MaskedArray) and value.hardmask:
            return np.ma.MaskedArray.harden_mask, (value.view().soften_mask(),)  # type: ignore[no-untyped-call]
        # NumPy's masked arrays have one, and astropy's.
        if isinstance(mask := getattr(value, "_mask", None), np.ndarray):
            if id(owner_of(mask)[0]) in self._shared:
                return self._as_view(value, owner, buffer)
            self.reduce(mask)
        self._spans.setdefault(id(owner), (owner, []))[1].append(
            (0, 1 << 64) if value is owner else byte_bounds(view)
        )
        if view.flags.writeable:
            self._changing.add(id(owner))
        if type(value) is not np.ndarray or view.dtype.hasobject or (view.dtype.isnative and view.flags.forc):
            return NotImplemented
        return _alone(view)

    def _as_view(self, value: Array | np.void, owner: Array, buffer: Any) -> Any:
        view = np.asarray(value)
        start = byte_bounds(owner if buffer is None else np.frombuffer(buffer, np.uint8))[0]
        place = view.ctypes.data - start, view.shape, view.strides
        if view.dtype.hasobject:
            if value is owner:
                return NotImplemented
            if type(value) is not np.ndarray or owner.dtype != object or not owner.flags.forc:
                raise pickle.PicklingError(f"two of its arrays of {view.dtype} share memory")
            return _view_of_objects, (owner, *place)
        is_whole = (
            value is owner and type(value) is np.ndarray and owner.flags.c_contiguous and buffer is None
        )
        memory = self._memories.setdefault(id(owner), owner if is_whole else _Blank(*byte_bounds(owner)))
        if memory is value:
            return _alone(view)
        is_filled = buffer is not None or memory is owner or id(owner) in self._whole and value is not owner
        values = None if is_filled else _bytes_of(view)
        arguments = memory if buffer is None else buffer, *place, view.dtype, values, view.flags.writeable
        kind = np.void if isinstance(value, np.void) else type(value)
        return (
            _view,
            (*arguments, kind),
            own_attributes(value) or None,
            None,
            None,
            _set_attributes,
        )


def _loses_by_own_pickle(value: Array | np.void) -> bool:
    """NumPy's and astropy's subclasses lose their byte order and layout, and the masked ones what their mask is like."""
    if type(value) is np.ndarray or type(value).__module__.partition(".")[0] not in ("numpy", "astropy"):
        return False
    pickled_by = type(value).__reduce__.__qualname__.partition(".")[0]
    if pickled_by not in ("ndarray", "MaskedArray", "BaseColumn", "Quantity") or isinstance(
        value, np.ma.mvoid
    ):
        return False
    view = np.asarray(value)
    return "_mask" in getattr(value, "__dict__", ()) or not (view.dtype.isnative and view.flags.forc)


def _in_parts(value: Any) -> tuple[Any, ...]:
    """A plain array, its class and its attributes."""
    return (
        np.ndarray.view,
        (np.asarray(value), type(value)),
        own_attributes(value, may_be_parted=True) or None,
        None,
        None,
        _set_attributes,
    )


def overlap(spans: list[tuple[int, int]]) -> bool:
    return any(end > start for (_, end), (start, _) in itertools.pairwise(sorted(spans)))


def _alone(view: Array) -> tuple[Any, ...]:
    """The order in which NumPy adds values up depends on their layout, so all of that is kept but the gaps' widths."""
    axes = sorted(range(view.ndim), key=lambda axis: -abs(view.strides[axis]) * (not view.flags.c_contiguous))
    if not view.transpose(axes).flags.c_contiguous:
        strides = _narrowed(view, axes)
        reaches = [stride * (length - 1) for stride, length in zip(strides, view.shape, strict=True)]
        start, end = sum(min(it, 0) for it in reaches), sum(max(it, 0) for it in reaches) + view.itemsize
        place = _Blank(start, end), -start, view.shape, strides
        return _view, (*place, view.dtype, _bytes_of(view), view.flags.writeable, np.ndarray)
    return _whole, (_bytes_of(view.transpose(axes)), view.dtype, view.shape, axes, view.flags.writeable)


def _narrowed(view: Array, axes: list[int]) -> tuple[int, ...]:
    """Its strides, with room for about one value in each gap."""
    strides, old_extent, extent = [0] * view.ndim, view.itemsize, view.itemsize
    for axis in reversed(axes):
        if (old := abs(view.strides[axis])) and view.shape[axis] > 1:
            new = extent if old == old_extent else extent + view.itemsize + (old - extent) % view.itemsize
            strides[axis] = new if view.strides[axis] > 0 else -new
            old_extent, extent = old * view.shape[axis], new * view.shape[axis]
    return tuple(strides)


class _Blank:
    """Memory of which only the views' values are kept."""

    def __init__(self, start: int, end: int) -> None:
        self._size = end - start

    def __reduce__(self) -> tuple[Any, ...]:
        return np.zeros, (self._size, "u1")


def owner_of(view: Array) -> tuple[Array, Any]:
    """The array that a view was cut from, and the buffer of Python's that that lies in, if it can change."""
    owner, step, seen = view, view.base, {}
    while step is not None and not isinstance(step, bytearray | array.array):
        # Memory that Cython has allocated is its own base.
        if id(step) in seen:
            return owner, None
        seen[id(step)] = step
        owner = step if isinstance(step, np.ndarray) else owner
        step = step.obj if isinstance(step, memoryview) else getattr(step, "base", None)
    return owner, step


def _raw(view: Array) -> Array:
    return view.view(f"V{view.itemsize}")


def _bytes_of(view: Array) -> pickle.PickleBuffer:
    return pickle.PickleBuffer(np.ascontiguousarray(_raw(view)).reshape(-1).view(np.uint8).data)


def _whole(
    values: bytes, dtype: np.dtype[Any], shape: tuple[int, ...], axes: list[int], is_writeable: bool
) -> Array:
    whole = np.empty([shape[axis] for axis in axes], dtype)
    _fill(whole, values)
    whole.flags.writeable = is_writeable
    return whole if axes == sorted(axes) else whole.transpose(np.argsort(axes))


def owning(make: Callable[..., Array], *arguments: object) -> Array:
    """For NumPy's own pickles, whose arrays would lie in a `bytearray` that the state seems to have."""
    made = make(*arguments)
    return made.copy("K") if made.flags.writeable else made


def _view_of_objects(owner: Array, offset: int, shape: tuple[int, ...], strides: tuple[int, ...]) -> Array:
    return as_strided(owner.ravel("K")[offset // owner.itemsize :], shape, strides)


def _set_attributes(view: Array, attributes: dict[str, object]) -> None:
    vars(view).update(attributes)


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
    kind: type,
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
    return view[()] if kind is np.void else view if kind is np.ndarray else view.view(kind)
