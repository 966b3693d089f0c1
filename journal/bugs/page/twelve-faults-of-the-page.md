# Twelve faults of the page

**Found by** a tester (a model), in Chromium, at 36bdd967. Each test below failed on f9eac2f2, and is in `tests/browser`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With every listener dead, Input said "to disks only", and the verdict was `healthy` and then `stalled` | the verdict and the tile didn't know which stations had no listener | such a source makes the verdict `losing input`, before any stall | `test_a_night_with_no_listener_left_has_no_input` |
| Two lossy antennas had four names | sources count from 0, and array files need not | losses go by the array file's names | `test_losses_go_by_the_antennas_names_and_are_dated_and_summed` |
| An antenna that lost 8% sent "only zeros or saturated samples" | a block with any gap counts as a gap | the words say so | none of its own |
| A silence was dated by an earlier loss, or by an outage's end | the first event's time was taken | the ranges date it. A capture's stream has no date, so there it is the time of the event in which the silence began | the same test of losses |
| A folded row of gaps gave the first event's bytes | only that event was kept | bytes and sources are summed | the same |
| Another job of the same name showed the old cycle | only names were compared | the stored network is | `test_another_job_of_the_same_name_shows_its_own_cycle` |
| The page stayed on a finished night while the next ran | it kept its first job | it goes on from a finished job, and names the next beside one that ended early | `test_the_page_goes_on_to_the_next_night_unless_one_has_ended_early` |
| It stayed green for 17 s beside a frozen server | it faded only when a request gave up | it fades after 5 s without an answer | `test_the_page_fades_before_it_gives_up_on_a_frozen_server` |
| A focused event became another | rows are redrawn in place | the focus follows its event | `test_a_new_event_does_not_take_the_focus_from_another` |

**Cost.** A listener that is only slow to answer the viewer makes the verdict `losing input`, if all of an antenna's are.

**Still open,** with no test:

- After a worker is killed or moved, Input swings from 0 to seven times the rate, and can count a source too many. Not traced.
- `status --json` has no lag or weight for a paused night, where the page has. Reading the network for every paused job would mend that, but `status` would then take seconds longer while the store is down, so I took it out again.
- With five of seven holders dead the page briefly blames the store, and a freeze of all workers leaves no event.
