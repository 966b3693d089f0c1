"""The `Header` group of UVH5 version 1.2, for data that is not phased."""

from collections.abc import Mapping
from typing import Any

import h5py
import numpy as np

from . import astrometry
from .observation import Observation

XX = -5
ROWS_AT_A_TIME = 1 << 18


def write(header: h5py.Group, observation: Observation, integrations: range, telescope: str) -> None:
    manifest, site = observation.manifest, observation.manifest.site
    history = f"Integrations {integrations[0]} to {integrations[-1]} of the kahn job {observation.job.name}."
    if manifest.is_seeded:
        history += " The array is simulated: its site and start are nominal, and its sky does not turn."
    if len(manifest.sources):
        history += " Uncalibrated data is flagged, which includes the job's integrations 0 and 1."
    else:
        history += " There is no sky model, so nothing is calibrated."
    if not manifest.wideband:
        history += " Every channel has the geometric phases of the centre frequency."
    fields = {
        "version": "1.2",
        "history": history,
        "telescope_name": telescope,
        "instrument": "kahn",
        "telescope_frame": "itrs",
        "latitude": site.latitude,
        "longitude": (site.longitude + 180) % 360 - 180,
        "altitude": site.height,
        "Nants_telescope": manifest.antennas,
        "Nants_data": manifest.antennas,
        "antenna_numbers": np.arange(manifest.antennas),
        "antenna_names": np.array([f"antenna_{number}" for number in range(manifest.antennas)], "S"),
        "antenna_positions": manifest.positions @ astrometry.earth_axes(site),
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
        "Npols": 1,
        "polarization_array": [XX],
        "vis_units": "uncalib",
        "Nphase": 1,
        "phase_center_catalog/0/cat_name": "zenith",
        "phase_center_catalog/0/cat_type": "unprojected",
        "phase_center_catalog/0/cat_frame": "altaz",
        "phase_center_catalog/0/cat_lon": 0.0,
        "phase_center_catalog/0/cat_lat": np.pi / 2,
        "extra_keywords/WIDEBAND": manifest.wideband,
    }
    for name, value in fields.items():
        header[name] = np.bytes_(value.encode()) if isinstance(value, str) else value
    _write_rows(header, observation, integrations)


def _write_rows(header: h5py.Group, observation: Observation, integrations: range) -> None:
    """The arrays that have a row for each time and baseline. A night's would not fit in memory."""
    manifest, site = observation.manifest, observation.manifest.site
    # UVH5 has uvw = r_2 - r_1 and a phase of +2 pi uvw.d, which is that of q_i conj(q_j) if i is antenna 2.
    second, first = manifest.baseline_antennas()
    by_baseline = {
        "ant_1_array": first.astype("<i4"),
        "ant_2_array": second.astype("<i4"),
        "uvw_array": manifest.positions[second] - manifest.positions[first],
        "phase_center_id_array": np.zeros(manifest.baselines, "<i4"),
        "phase_center_app_dec": np.full(manifest.baselines, np.radians(site.latitude)),
        "phase_center_frame_pa": np.zeros(manifest.baselines),
    }
    step = max(1, ROWS_AT_A_TIME // manifest.baselines)
    for done in range(0, len(integrations), step):
        batch = integrations[done : done + step]
        middles = [observation.middle_of(integration) for integration in batch]
        by_time = {
            "time_array": [astrometry.julian_date(site, middle) for middle in middles],
            "phase_center_app_ra": [astrometry.sidereal_time(site, middle) for middle in middles],
            "integration_time": [len(observation.blocks_of(n)) * manifest.block_seconds for n in batch],
        }
        columns: Mapping[str, Any] = {
            **{name: np.concatenate([column] * len(batch)) for name, column in by_baseline.items()},
            **{name: np.repeat(column, manifest.baselines) for name, column in by_time.items()},
        }
        for name, column in columns.items():
            shape = (len(integrations) * manifest.baselines, *column.shape[1:])
            first_row = done * manifest.baselines
            header.require_dataset(name, shape, column.dtype)[first_row : first_row + len(column)] = column
