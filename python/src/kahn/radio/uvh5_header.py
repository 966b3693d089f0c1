"""The `Header` group of UVH5 version 1.2."""

import math
from collections.abc import Mapping
from typing import Any

import h5py
import numpy as np

from . import astrometry
from .manifest import FEED_ANGLES, Manifest
from .observation import Observation

PRODUCTS = [-5, -6, -7, -8]
"""XX, YY, XY and YX."""
ROWS_AT_A_TIME = 1 << 18


def write(header: h5py.Group, observation: Observation, integrations: range, telescope: str) -> None:
    manifest, site = observation.manifest, observation.manifest.site
    history = f"Integrations {integrations[0]} to {integrations[-1]} of the kahn job {observation.job.name}."
    if manifest.is_seeded:
        history += " The array is simulated: its site and start are nominal, and its sky does not turn."
    if manifest.given_gains is not None:
        history += " Gains were given from the start. Uncalibrated data is flagged."
    elif manifest.calibrates:
        history += " Uncalibrated data is flagged, which includes the job's integrations 0 and 1."
    else:
        history += " There is no sky model, so nothing is calibrated."
    if site.ut1_error:
        arcseconds = 15.04 * site.ut1_error
        history += f" UT1 was taken to be UTC, so right ascensions may all be off by up to {arcseconds:.1f} arcseconds."
    if not manifest.wideband:
        history += " Every channel has the geometric phases of the centre frequency."
    if manifest.polarisations == 2:
        history += " The phase between X and Y is not calibrated."
    centre: dict[str, object] = {
        "name": "zenith",
        "type": "unprojected",
        "frame": "altaz",
        "lon": 0.0,
        "lat": np.pi / 2,
    }
    if manifest.phase_centre is not None:
        lon, lat = np.radians(astrometry.equatorial(site, manifest.phase_centre))
        centre = {
            "name": "phase_centre",
            "type": "sidereal",
            "frame": "icrs",
            "epoch": 2000.0,
            "lon": lon,
            "lat": lat,
        }
    feeds = list(FEED_ANGLES)[: manifest.polarisations]
    fields = {
        "version": "1.2",
        "history": history,
        "telescope_name": telescope,
        "instrument": "kahn",
        "telescope_frame": "itrs",
        "latitude": site.latitude,
        "longitude": math.remainder(site.longitude, 360),
        "altitude": site.height,
        "Nants_telescope": manifest.antennas,
        "Nants_data": manifest.antennas,
        "antenna_numbers": np.array(manifest.numbers),
        "antenna_names": np.array(manifest.ascii_names, "S"),
        "antenna_positions": manifest.positions @ astrometry.earth_axes(site),
        "Nfeeds": manifest.polarisations,
        "feed_array": np.array([feeds] * manifest.antennas, "S"),
        "feed_angle": np.radians([[FEED_ANGLES[feed] for feed in feeds]] * manifest.antennas),
        "Nbls": manifest.baselines,
        "Ntimes": len(integrations),
        "Nblts": len(integrations) * manifest.baselines,
        "blts_are_rectangular": True,
        "time_axis_faster_than_bls": False,
        "Nfreqs": manifest.channels,
        "freq_array": manifest.frequencies,
        "channel_width": np.full(manifest.channels, manifest.channel_width),
        "Nspws": 1,
        "spw_array": [0],
        "flex_spw_id_array": np.zeros(manifest.channels, int),
        "Npols": manifest.polarisations**2,
        "polarization_array": PRODUCTS[: manifest.polarisations**2],
        "vis_units": "uncalib",
        "Nphase": 1,
        **{f"phase_center_catalog/0/cat_{key}": value for key, value in centre.items()},
        # Miriad has no booleans.
        "extra_keywords/WIDEBAND": int(manifest.wideband),
    }
    for name, value in fields.items():
        header[name] = np.bytes_(value.encode()) if isinstance(value, str) else value
    _write_rows(header, observation, integrations)


def _frame(manifest: Manifest, seconds: float) -> tuple[Any, float, float, float]:
    """As `astrometry.phase_frame`, and for data that is not phased too."""
    if manifest.phase_centre is not None:
        return astrometry.phase_frame(manifest, seconds)
    return (
        np.eye(3),
        astrometry.sidereal_time(manifest.site, seconds),
        np.radians(manifest.site.latitude),
        0.0,
    )


def _write_rows(header: h5py.Group, observation: Observation, integrations: range) -> None:
    """The arrays that have a row for each time and baseline. A night's would not fit in memory."""
    manifest, site = observation.manifest, observation.manifest.site
    # UVH5 has uvw = r_2 - r_1 and a phase of +2 pi uvw.d, which is that of q_i conj(q_j) if i is antenna 2.
    second, first = manifest.baseline_antennas()
    numbers, metres = (
        np.array(manifest.numbers, "<i4"),
        manifest.positions[second] - manifest.positions[first],
    )
    by_baseline = {
        "ant_1_array": numbers[first],
        "ant_2_array": numbers[second],
        "phase_center_id_array": np.zeros(manifest.baselines, "<i4"),
    }
    step = max(1, ROWS_AT_A_TIME // manifest.baselines)
    for done in range(0, len(integrations), step):
        batch = integrations[done : done + step]
        middles = [observation.middle_of(integration) for integration in batch]
        axes, right_ascensions, declinations, angles = zip(
            *(_frame(manifest, at) for at in middles), strict=True
        )
        by_time: Mapping[str, Any] = {
            "time_array": [astrometry.julian_date(site, middle) for middle in middles],
            "phase_center_app_ra": right_ascensions,
            "phase_center_app_dec": declinations,
            "phase_center_frame_pa": angles,
            "integration_time": [len(observation.blocks_of(n)) * manifest.block_seconds for n in batch],
        }
        columns: Mapping[str, Any] = {
            "uvw_array": np.concatenate([metres @ rows.T for rows in axes]),
            **{name: np.concatenate([column] * len(batch)) for name, column in by_baseline.items()},
            **{name: np.repeat(column, manifest.baselines) for name, column in by_time.items()},
        }
        for name, column in columns.items():
            shape = (len(integrations) * manifest.baselines, *column.shape[1:])
            first_row = done * manifest.baselines
            header.require_dataset(name, shape, column.dtype)[first_row : first_row + len(column)] = column
