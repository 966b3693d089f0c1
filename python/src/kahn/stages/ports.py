"""The ports of a stage, and the checks of what passes through them."""

import cmath
import math
import operator
import zlib
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from ..errors import StageError
from ..masks import REMEDY, is_masked

Bytes = NDArray[np.uint8]

ANY_ELEMENT = "u8"


class Port:
    """Its tokens are arrays of `dtype` and `shape`, in which one axis may be -1 for any length.

    One firing may move up to `tokens` of them. `element` is the name of their type in a network, such as
    `"ci16"`; it follows from a plain `dtype`.
    """

    def __init__(
        self,
        dtype: DTypeLike,
        shape: int | Sequence[int] = -1,
        *,
        tokens: int = 1,
        element: str | None = None,
    ) -> None:
        given = np.dtype(dtype)
        self.dtype = given.base
        self.shape = (*map(operator.index, np.atleast_1d(shape).tolist()), *given.shape)
        if self.dtype.hasobject or self.dtype.itemsize == 0:
            raise StageError(
                f"a token cannot hold `{self.dtype}`; use a type of fixed size, such as np.uint8"
            )
        if self.shape.count(-1) > 1 or any(length < 1 and length != -1 for length in self.shape):
            raise StageError(f"the shape {self.shape} must have lengths from 1 up, and at most one -1")
        if tokens < 1:
            raise StageError(f"`tokens` is {tokens}, and must be at least 1")
        self.tokens = operator.index(tokens)
        self.element = element or _element(self.dtype)
        self.is_fixed = -1 not in self.shape
        self.step_bytes = abs(math.prod(self.shape)) * self.dtype.itemsize
        """The size of a token, or of one step along its free axis."""
        self.name = ""

    def shape_of(self, length: int) -> tuple[int, ...]:
        """That of a token of so many bytes."""
        if length % self.step_bytes or (self.is_fixed and length != self.step_bytes):
            size = f"{'' if self.is_fixed else 'a multiple of '}{self.step_bytes} bytes"
            raise StageError(
                f"a token of {length} bytes came to `{self.name}`, but its {self.dtype} and shape "
                f"{self.shape} make {size}; declare what the channel carries, with -1 for a length that varies"
            )
        return tuple(length // self.step_bytes if it == -1 else it for it in self.shape)

    def view(self, token: Bytes) -> NDArray[Any]:
        return np.ndarray(self.shape_of(len(token)), self.dtype, token)

    def checked(self, token: ArrayLike | bytes) -> NDArray[Any]:
        """Numbers and lists are converted if nothing is lost. An array never is."""
        if isinstance(token, bytes | bytearray | memoryview):
            return self.view(np.frombuffer(token, np.uint8))
        if is_masked(token):
            raise StageError(f"`{self.name}` was given masked values; {REMEDY}")
        array = np.asarray(token, None if isinstance(token, np.ndarray | np.generic) else self.dtype)
        if array is not token and (value := _changed(token, array)) is not None:
            raise StageError(
                f"`{self.name}` is declared as {self.dtype}, which cannot hold {value}; convert it yourself, or "
                "change the declaration"
            )
        if array.dtype != self.dtype:
            raise StageError(
                f"`{self.name}` is declared as {self.dtype}, but was given {array.dtype}; convert it with "
                f"`.astype(self.{self.name}.dtype)`, or change the declaration"
            )
        if array.shape == self.shape or (array.ndim == 0 and self.shape in [(1,), (-1,)]):
            return array
        lengths = zip(self.shape, array.shape, strict=False)
        if array.ndim != len(self.shape) or any(declared not in (-1, own) for declared, own in lengths):
            raise StageError(
                f"`{self.name}` is declared with the shape {self.shape}, but was given {array.shape}; "
                "reshape it, or change the declaration"
            )
        return array


class In(Port):
    """An input. When it ends, so does the stage, unless it `may_end`: then `fire` gets None for it."""

    def __init__(
        self,
        dtype: DTypeLike,
        shape: int | Sequence[int] = -1,
        *,
        tokens: int = 1,
        element: str | None = None,
        may_end: bool = False,
    ) -> None:
        super().__init__(dtype, shape, tokens=tokens, element=element)
        self.may_end = may_end


class Out(Port):
    """An output. An axis of -1 has up to `most` steps. Without that, no token is longer than the inputs' are."""

    def __init__(
        self,
        dtype: DTypeLike,
        shape: int | Sequence[int] = -1,
        *,
        tokens: int = 1,
        element: str | None = None,
        most: int | None = None,
    ) -> None:
        super().__init__(dtype, shape, tokens=tokens, element=element)
        if most is not None and (self.is_fixed or most < 1):
            raise StageError("`most` is the greatest length of an axis of -1, and must be at least 1")
        steps = 1 if self.is_fixed else most
        self.most_bytes = None if steps is None else operator.index(steps) * self.step_bytes
        self.send: Callable[[Any], None] | None = None
        # A job resumes only if its stage is packed as it was, which was with this attribute.
        self._last_shape = None

    def write(self, token: ArrayLike | bytes) -> None:
        """Sends a copy of an array as one token. It never waits."""
        if self.send is None:
            raise StageError("a token can be written only to a port of `self`, in `fire` or `finish`")
        # A subclass may have a mask, so only plain arrays leave a port.
        if type(token) is not np.ndarray and isinstance(token, np.ndarray):
            token = self.checked(token)
        self.send(token)


def layout_of(dtype: np.dtype[Any], shape: tuple[int, ...]) -> int:
    """A checksum of where a token has which value, for a mend to compare. How many rows it has is no part of that."""
    return zlib.crc32(f"{dtype} {shape if -1 in shape else (-1, *shape[1:])}".encode())


def _changed(given: Any, made: Any) -> str | None:
    """The first value that a conversion has changed, if any. Python's floats, of which `np.float64` is one, may be rounded to narrower ones."""
    if given is None or is_masked(given):
        return "None" if given is None else "a masked value"
    is_array_like = hasattr(given, "__array__") or hasattr(given, "__array_interface__")
    if is_array_like and not isinstance(given, np.generic):
        given = np.asarray(given)
    if isinstance(given, np.ndarray | np.generic) and given.dtype == made.dtype:
        return None
    if (
        made.ndim == 1
        and type(given) is list
        and set(map(type, given)) <= {int, float}
        and made.tolist() == given
    ):
        return None
    if made.ndim or made.dtype.names:
        parts = made if made.ndim else [made[field] for field in made.dtype.names]
        is_row = isinstance(given, np.void) or np.iterable(given) and not isinstance(given, str | bytes)
        changes = map(_changed, given if is_row else [given] * len(parts), parts)
        return next((value for value in changes if value is not None), None)
    if isinstance(given, float | complex) and made.dtype.kind in "fc":
        is_kept = cmath.isfinite(made.item()) or not cmath.isfinite(given)
    elif made.dtype.kind in "mM":
        is_kept = not isinstance(given, np.datetime64 | np.timedelta64) or made == given or np.isnat(given)
    elif made.dtype.kind in "SU":
        is_kept = made == np.asarray(given, made.dtype.kind)
    elif made.dtype.kind in "biufc":
        exact = given.item() if isinstance(given, np.ndarray | np.generic) else given
        is_kept = made.item() == exact or (exact != exact and np.isnan(made))  # noqa: PLR0124
    else:
        is_kept = True
    return None if is_kept else repr(given)


def _element(dtype: np.dtype[Any]) -> str:
    if dtype == np.complex64:
        return "cf32"
    return f"{dtype.kind}{8 * dtype.itemsize}" if dtype.kind in "uif" and dtype.isnative else ANY_ELEMENT
