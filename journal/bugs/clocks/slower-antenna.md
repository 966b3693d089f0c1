# An antenna with a lower sample rate was saved as good data

Found by a tester (a model). Its headers stated no rate, and it sampled at 80% of the map's. Its frames were saved up to 0.2 s from their time.

**Cause.** Only a sender that overran its seconds was noticed. One that fell short passed for a route that lost each second's end.

**Fix.** `packets/shortfalls.rs` refuses a sender once two seconds in a row end at one early frame, with no pause of half that length in its packets. That holds until a second is nearly whole.

**Tests.** Those of that file, and `antennas/slower_antenna_is_saved_as_good_data`.

**Left.** Its first two seconds are taken. So is a sender whose bursts last over half of what its seconds lack.
