"""Applying gains, and solving for them."""

import numpy as np
from numpy.typing import NDArray

SCALE = np.float32(9) / (np.float32(16) * np.float32(14.277))
ROUNDS = 8


def apply(
    voltages: NDArray[np.complex128], gains: NDArray[np.complex128], weights: NDArray[np.bool_]
) -> NDArray[np.complex128]:
    """Calibrates and requantizes one antenna's block, in `f32` and with no fused operation."""
    gain_re, gain_im = gains.real.astype(np.float32), gains.imag.astype(np.float32)
    size = weights * SCALE / (gain_re * gain_re + gain_im * gain_im)
    factor_re, factor_im = (gain_re * size)[:, None], (-gain_im * size)[:, None]
    re, im = voltages.real.astype(np.float32), voltages.imag.astype(np.float32)
    parts = np.stack([re * factor_re - im * factor_im, re * factor_im + im * factor_re], axis=-1)
    return np.rint(parts).clip(-127, 127).astype(np.float64).view(np.complex128)[..., 0]


def solve(
    visibilities: NDArray[np.complex128],
    blocks: NDArray[np.int_],
    model: NDArray[np.complex128],
    applied: NDArray[np.complex128],
) -> NDArray[np.complex128]:
    """One channel's gains, in `f64`. All but the `applied` gains are `[antenna][antenna]`."""
    is_present = blocks.diagonal() > 0
    if np.count_nonzero(is_present) < 3:
        return applied
    others = ~np.eye(len(applied), dtype=bool)
    projected, expected = others * visibilities * model.conj(), others * blocks * abs(model) ** 2
    residual = is_present.astype(complex)
    for _ in range(ROUNDS):
        divisor = expected @ abs(residual) ** 2
        update = np.divide(projected @ residual, divisor, out=np.zeros_like(residual), where=divisor > 0)
        if not update.any():
            return applied
        residual = update * np.sqrt(np.linalg.norm(residual) / np.linalg.norm(update))
    gains = applied * residual
    is_solved = (abs(gains) >= 1 / 16) & (abs(gains) <= 16)
    return np.where(is_solved, gains * np.exp(-1j * np.angle(gains[is_solved].sum())), applied)
