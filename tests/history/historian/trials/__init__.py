"""Promises that need one exact order of events, which random faults would seldom give."""

from .backups import backups_and_moves_lose_nothing_unnoticed
from .capture import capture_survives_a_machine
from .changing import a_changing_night_loses_nothing
from .crowd import wide_job_survives_faults
from .damage import damage_is_never_data
from .ingest import full_disk_damages_nothing, ingest_outlasts_the_job
from .leaving import leaving_and_stopping_lose_nothing
from .listeners import disks_outlast_an_old_log, listeners_lose_no_sky, released_samples_survive_any_two
from .power import directory_survives_power_cuts
from .reports import memory_is_used_or_reported, output_is_prompt_or_explained
from .restarts import (
    a_job_outlasts_a_wave_of_deaths,
    a_job_that_needs_every_worker_resumes,
    a_quiet_job_outlasts_its_workers,
    damaged_checkpoints_cost_only_time,
)
from .rings import wide_deadlocks_end_in_time
from .storms import released_samples_survive_random_faults
from .tls import documented_set_up_is_private

TRIALS = {
    trial.__name__: trial
    for trial in (
        listeners_lose_no_sky,
        released_samples_survive_any_two,
        released_samples_survive_random_faults,
        disks_outlast_an_old_log,
        capture_survives_a_machine,
        ingest_outlasts_the_job,
        full_disk_damages_nothing,
        damage_is_never_data,
        backups_and_moves_lose_nothing_unnoticed,
        documented_set_up_is_private,
        leaving_and_stopping_lose_nothing,
        directory_survives_power_cuts,
        memory_is_used_or_reported,
        output_is_prompt_or_explained,
        a_job_that_needs_every_worker_resumes,
        a_quiet_job_outlasts_its_workers,
        a_job_outlasts_a_wave_of_deaths,
        damaged_checkpoints_cost_only_time,
        a_changing_night_loses_nothing,
        wide_deadlocks_end_in_time,
        wide_job_survives_faults,
    )
}
