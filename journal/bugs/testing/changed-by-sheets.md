# A check that changed with the gathering of spectra

`other_values_for_one_time_reach_the_journal` (`crates/spectra`) asked that two different packets for one place in an open sheet are both passed on. That was the bug: the journal got the first inside a long frame, and kept it.

It is now two checks. `other_values_for_a_time_that_has_been_given_reach_the_journal` has the same packets and expects the same runs, with the sheet cut between them. `a_packet_with_a_later_time_or_that_of_its_own_sheet_leaves_gaps_and_no_wrong_value` checks every byte for the open sheet.
