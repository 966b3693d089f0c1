# The bugs that were known at df82f81

A model drew these 80 from the journal and the manual. Testers' own finds have files of their own.

A test named `area/name` is a script in `tests/bugs`. Any other is a path, a Rust test, or a check in `tests/history`. One marked \* is expected to fail, and has a row in
[the known issues](../../../docs/known-issues.md).

| | bug | state | tests |
| --- | --- | --- | --- |
| K1 | Short real-valued packets are dropped | Fixed | `short_real_frames_are_kept`, `holders/tiny_packets_are_dropped` |
| K2 | A log restored from its last 3 s goes unnoticed | Fixed for what a command has acknowledged. Open for what a reader has seen | `operator/restore_of_the_last_seconds_goes_unnoticed`, `operator/restore_of_what_status_has_just_shown_goes_unnoticed`\* |
| K3 | A restored log loses what came after it, and a live job then fails | Fixed: [the log catches up](../operator/operator-8-restored-live-job.md) | `operator/live_job_fails_after_etcd_is_restored`, `live/night_fails_after_etcd_is_restored` |
| K4 | A live or mended job fails if its checkpoint is lost | [Fixed for the newest](known-k4-lost-checkpoint.md). Open if both are lost | `operator/live_job_fails_if_its_newest_checkpoint_is_damaged`, `operator/live_job_fails_without_its_checkpoint`\* |
| K5 | Nothing repairs a damaged object | No bug: the store broke its word. The damage is named, and is never read as data | `damage_is_never_data` |
| K6 | Stores that don't sync lose objects in a power cut | No bug, for the same reason. The manual's set-up is tested | `directory_survives_power_cuts`, `four_minio_on_disks` |
| K7 | A producer that dies ends a piped `feed` | No bug: a pipe cannot tell. `feed` can run the producer | `a_producer_that_dies_leaves_its_stream_open` |
| K8 | `feed` skips other bytes as repeats | Fixed, but open for the first bytes of a `feed` that resumes in freed input | `one_other_byte_anywhere_in_what_was_trimmed_is_refused`, `leads/feed_misses_a_change_where_it_resumes`\* |
| K9 | More lost disks than there are copies lose samples | No bug. The job waits until they are given up | `three_empty_disks_make_the_job_wait_until_they_are_given_up` |
| K10 | Frames that a listener heard are lost | Fixed, but open for the last 0.1 s and for a listener that shows no life | `holders/heard_frames_are_lost`, `the_block_that_is_being_heard_survives_all_listeners`\*, `frames_of_a_listener_that_shows_no_life_are_kept`\* |
| K11 | Kept samples fill the disks, and pass `--disk-size` | No bug that disks fill. Open that a small one passes its size | `a_small_disk_keeps_to_its_size`\* |
| K12 | One rehearsal had a gap with no fault | Open: [not reproduced](../live/live-gap-with-no-fault.md) | |
| K13 | A capture loses sky once its memory is full, or with no peer | No bug: nothing is left to hold it, and the gap is reported | `a_capture_reports_gaps_and_ends_when_its_job_is_removed` |
| K14 | Wrong clocks of antennas cost good samples | Fixed | `live/one_wrong_clock_zeroes_every_later_night`, `holders/past_clock_jump_outvotes_right_frames`, `a_wrong_clock_is_noticed_where_no_listener_hears_another` |
| K15 | `rm` deletes a bucket's old versions | Fixed | `objects_take_two_requests_a_thousand` |
| K16 | Freed output makes no products, and `write_file` deletes its file again | Fixed for the file. The rest is no bug: freeing is asked for | `clients/move_replaces_a_followed_file` |
| K17 | A field outside a stage's state gives wrong totals | Fixed for Python's globals and containers. Open, with no test, for a field that no trial reaches; such a stage breaks the manual's rules | `clients/global_total_in_python_is_lost_at_a_kill` |
| K18 | Some replays are not compared | Fixed, but open for a reader that has ended | `changes/backlog_is_written_again_unchecked`, `changes/replay_into_an_ended_sink_is_unchecked`\* |
| K19 | A sink with no `start` keeps old rows, and `reference` overwrites its file | Fixed for `reference`. Open for the rows | `a_sink_that_cannot_tell_a_reference_run_never_fires_in_one`, `operator/sink_without_start_keeps_an_earlier_jobs_rows`\* |
| K20 | A sink outside the store writes past a stop, or after it is replaced | Fixed | `crates/kahn/tests/own_kinds/fencing.rs` |
| K21 | Changed code is spliced into old state | Fixed for programs and for other declarations. The rest is no bug: a flag asks for it | `clients/program_replaced_in_a_run_is_spliced`, `operator/accepted_build_runs_on_the_old_declarations` |
| K22 | A changed input file goes unseen | Fixed | `clients/small_change_to_a_large_input_is_spliced` |
| K23 | A band and UT1 are assumed | Fixed | `science/live_band_is_assumed`, `science/unknown_ut1_is_not_stated` |
| K24 | Mistimed VDIF is misplaced | Fixed, but open for frames beyond a gap at a file's end | `science/mistimed_frames_are_misplaced`, `science/late_gap_drops_the_last_frames`\* |
| K25 | Uncalibrated data keeps its weight | Fixed | `science/uncalibrated_data_keeps_its_weight` |
| K26 | The pulse search has blind spots | No bug: limits of the method, which the manual states | |
| K27 | Long baselines lose signal | No bug, likewise. Stated errors are tested | `in_random_arrays_and_skies_calibrated_fluxes_are_within_their_stated_errors` |
| K28 | Good data is slightly distorted | No bug, likewise | |
| K29 | `status` calls bad data healthy | Fixed: what could not be checked is `unchecked` | `guards/status_says_healthy_without_the_leader`, `guards/alarm_is_dropped_when_its_view_has_an_error` |
| K30 | `stop --fill-gaps` saves zeros | No bug: a flag asks for it. It now logs a `gap` | `live/stop_fills_a_fed_source_with_no_gap_event` |
| K31 | Mends, `set` and spills are thinly checked | Fixed: testers went over them, and their finds have scripts | `tests/bugs/changes`, `tests/bugs/core` |
| K32 | Whoever reads the store is a member | No bug: that is the trust model. `--allow-programs` now holds | `guards/run_on_a_bucket_allows_programs`, `guards/worker_without_allow_programs_reads_recordings` |
| K33 | UDP senders are known by address alone | No bug: antennas cannot sign | `garbage_and_unlisted_senders_leave_no_trace` |
| K34 | Plain HTTP exposes the key | No bug: it needs `--trusted-network` | `plain_http_to_another_machine_needs_a_trusted_network` |
| K35 | Without a token, any local user may see the page | Fixed where the kernel cannot tell who asks, though that branch has no test. A token still crosses plain HTTP, as the manual says | `only_loopback_goes_without_a_token` |
| K36 | A file system's snapshot passes for the store | Fixed | `operator/snapshot_of_a_file_system_changes_the_original` |
| K37 | Repeated puts swamp the store | Fixed. The whole array has not been run again | `known/repeated_puts_swamp_the_store` |
| K38 | A sink on a long chain stalls in silence | Fixed | `a_stall_is_reported_in_time_though_a_lap_of_its_chain_takes_seconds` |
| K39 | A backlog on disk blocks checkpoints, mends and drains | Fixed, but open for a backlog that no checkpoint can hold | `core/standing_spill_blocks_checkpoints`, `known/standing_spill_blocks_drain_and_mend`, `core/passed_on_backlog_blocks_checkpoints`\* |
| K40 | MinIO holds jobs up for over 15 s | No bug of kahn's. The job says why | `store_serves_again`, `store_takes_writes_again` |
| K41 | A job is paused for too long in the simulator | Fixed in one seed; in two [the check was wrong](../core/core-paused-for-nothing.md) | `crates/sim/src/drills/rescues.rs` |
| K42 | One starved machine puts a night behind | Open: a miss of speed, in the README | |
| K43 | Outside kills fail a healthy job | Fixed | `known/outside_kills_fail_a_healthy_job` |
| K44 | A job with large states fails for memory after a kill | [Fixed](../core/core-state-outgrows-its-worker.md) | `a_growing_state_moves_to_a_worker_with_room` |
| K45 | A stage that overruns aborts its worker | No bug: the stage is named, and other jobs recover | `one_firing_cannot_pass_the_cap` |
| K46 | A worker whose large puts fail is kept | Fixed | `known/worker_that_cannot_put_is_never_moved_off` |
| K47 | A distant client never gets to append | Fixed | `known/distant_client_cannot_stop_or_cancel` |
| K48 | `stop` waits for ever | Fixed, but open for a loop that outlives its source | `a_stop_that_gets_no_further_than_its_request_ends_the_job`, `known/stop_waits_for_a_loop_that_outlives_its_source`\* |
| K49 | A stop in a replay surveys back to back | Fixed before df82f81, by a rest between surveys, which has no test of its own | |
| K50 | A full log stops everything | Fixed for a full disk, and for [etcd's quota](../operator/operator-etcd-quota.md) | `operator/full_disk_job_cannot_be_cancelled_or_removed`, `operator/etcd_at_its_quota_needs_its_own_tools` |
| K51 | A temporary error is retried for ever | No bug: the job is paused, and names the stage | `a_temporary_error_is_a_stall_and_any_other_fails` |
| K52 | An overloaded machine misses the time limits | No bug: they are promised for cores to spare, and the bytes stay right | |
| K53 | Waiting workers hold up `init` | Fixed, on a model of the store | `six_hundred_waiting_workers_soon_leave_the_store_room` |
| K54 | Long junk is scanned in one firing | Fixed | `a_long_run_of_junk_is_searched_only_as_its_time_is_played`, `long_junk_between_two_frames_takes_many_firings` |
| K55 | `--no-detection` can hang | No bug: a flag asks for it | |
| K56 | Two unexplained failures of older builds | Closed as not reproducible: neither was kept, or has been seen again, so no test can be written to fail | |
| K57 | The full array cannot be carried through a night | Open: a miss of speed, in the README | |
| K58 | A worker passes `--memory` | Fixed for a runaway firing, long parameters, [a race of up to 2%](../core/core-resumed-spill-passes-the-cap.md) and [a panic's backtrace](../core/core-backtrace-passes-the-cap.md) | `one_firing_cannot_pass_the_cap`, `core/long_parameter_passes_the_cap` |
| K59 | Shared rings lie outside the budget | No bug that [could be shown](../core/core-still-open.md): the rings fit in the allocator's slack | `core/shared_rings_pass_the_cap` |
| K60 | Out of memory has no cycle | Fixed | `known/overdrawn_job_is_out_of_memory_with_no_cycle` |
| K61 | A job that only just fits is out of memory | Open | `core/observation_needs_more_than_an_eighth_of_room`\* |
| K62 | Holders change, and a leader is deposed, with no fault | Changes now back off, but it is open, with no test, whether [that is enough at full size](../holders/holders-changes-and-causes.md) | `changes_of_holders_back_off` |
| K63 | A move stands a large job still | Open: a miss of speed, in the README | |
| K64 | A failure costs a large job a minute | Open: a miss of speed, in the README | |
| K65 | A live job lost 10 s when two machines were cut off | No sample was lost. [A reader's needless wait](../live/live-two-machines-cut-off.md) is fixed, and the rest is within the 15 s | `a_reader_follows_the_holders_that_replace_two_silent_ones` |
| K66 | A finished job keeps used input | Fixed | `leads/finished_job_keeps_used_input` |
| K67 | Other jobs are blamed for a lost worker | Fixed | `known/lost_worker_is_blamed_on_other_jobs` |
| K68 | Huge cycles and very many like queues pass the 5 s | For like queues it [could not be shown](../core/core-still-open.md). Open for a cycle that crosses shards 100,000 times | `a_cycle_of_very_many_crossings_is_found_in_time`\* |
| K69 | Starved queues take memory from each other | Fixed where nothing moved. That two starved queues take turns while their sink moves is no bug: each step is needed, and reported | `core/growth_of_like_queues_never_ends` |
| K70 | A large state pauses its process | Open: a miss of speed, in the README | |
| K71 | A stall goes untold | Fixed for a night that never begins. The rest is no bug: floods are counted, and a store that is down cannot be told | `live/night_that_never_begins_logs_no_stall`, `stalls_that_name_no_sink_leave_sinks_their_own_events` |
| K72 | Damaged recordings raise no event | Fixed | `science/damaged_recording_raises_no_event` |
| K73 | An event is logged twice | [Fixed](known-73-event-logged-twice.md) | `leads/event_is_logged_twice`, `a_finding_that_overfills_a_record_is_not_parted_from_its_number` |
| K74 | Objects are left behind | Fixed for killed puts, and for [those that outlast `rm`](../operator/operator-late-put-outlives-rm.md) | `operator/killed_puts_and_empty_folders_are_never_collected`, `operator/late_put_outlives_rm` |
| K75 | A leader's date moves paced sources | No bug: only timing changes | `clocks_and_garbage` |
| K76 | `drain` fails as the leader dies | Fixed. SIGTERM still doesn't ask whether jobs fit, since its sender will kill the worker anyway | `known/drain_as_the_leader_dies` |
| K77 | A cancelled job cannot be mended | Open. A fix saved more of the old code's output, and was taken out | `leads/cancelled_job_cannot_be_mended`\* |
| K78 | An observation doesn't resume after an upgrade | Fixed from df82f81 on | `operator/observation_does_not_resume_after_an_upgrade` |
| K79 | Some waits grow with the cluster | Open: a miss of speed, in the README | |
| K80 | Slurm's first node ends the night; S3 takes no object over 5 GiB | No bug: limits of Slurm and of S3, which the manual states. The job stays, and resumes | |
