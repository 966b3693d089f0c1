//! VDIF's time, which counts every second since an epoch, as Unix time, which leaves leap seconds out.

use jiff::civil::date;
use jiff::tz::TimeZone;

/// The epochs that began right after a leap second: 2006, 2009, mid-2012, mid-2015 and 2017.
const AFTER_LEAP_SECONDS: [u8; 5] = [12, 18, 25, 31, 34];

/// The Unix second of a header's `epoch` and `second`.
pub fn unix_second(epoch: u8, second: u32) -> u64 {
    let later = AFTER_LEAP_SECONDS.into_iter().filter(|&later| later > epoch);
    later.fold(start_of(epoch) + u64::from(second), |time, later| time - u64::from(time >= start_of(later)))
}

fn start_of(epoch: u8) -> u64 {
    let day = date(2000 + i16::from(epoch / 2), if epoch.is_multiple_of(2) { 1 } else { 7 }, 1);
    TimeZone::UTC.to_timestamp(day.into()).expect("the year is in range").as_second() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_epoch_tells_the_same_time() {
        // From 2000 to 2027 there were 9,862 days and five leap seconds, of which one came after mid-2015.
        let times = [(54, 0), (0, 9862 * 86_400 + 5), (31, 4202 * 86_400 + 1)];
        assert_eq!(times.map(|(epoch, second)| unix_second(epoch, second)), [1_798_761_600; 3]);
        assert_eq!(unix_second(0, 7), 946_684_807);
    }
}
