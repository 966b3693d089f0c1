//! VDIF's time, which counts every second since an epoch, as Unix time, which leaves leap seconds out.

/// The epochs that began right after a leap second: 2006, 2009, mid-2012, mid-2015 and 2017.
const AFTER_LEAP_SECONDS: [u32; 5] = [12, 18, 25, 31, 34];

/// A header has room for this many epochs, so in 2032 they start again from 0.
const EPOCHS: u32 = 64;

const DAY: u64 = 86_400;

/// The Unix second of a header's `epoch` and `second`, for an epoch before 2032.
pub fn unix_second(epoch: u8, second: u32) -> u64 {
    to_unix(counted_second(epoch.into(), second))
}

/// The same, with the epoch taken to be one of those from 2032 on if that is within a year of Unix second `near`.
pub fn unix_second_near(epoch: u8, second: u32, near: u64) -> u64 {
    to_unix(counted_second_near(epoch, second, near))
}

/// Seconds since 1970 with the leap seconds since 2000 counted, so that differences are right.
pub fn counted_second_near(epoch: u8, second: u32, near: u64) -> u64 {
    let [first, wrapped] = [0, EPOCHS].map(|wrap| counted_second(u32::from(epoch) + wrap, second));
    if wrapped.abs_diff(near) <= 366 * DAY { wrapped } else { first }
}

/// The `epoch` and `second` of a header for this Unix second, from 2000 to 2063.
pub(crate) fn header_time(unix_second: u64) -> Option<(u8, u32)> {
    let epoch =
        (0..=2 * EPOCHS).rfind(|&epoch| start_of(epoch) <= unix_second).filter(|&it| it < 2 * EPOCHS)?;
    Some(((epoch % EPOCHS) as u8, (unix_second - start_of(epoch)) as u32))
}

fn counted_second(epoch: u32, second: u32) -> u64 {
    let leaps = AFTER_LEAP_SECONDS.into_iter().filter(|&after| after <= epoch).count();
    start_of(epoch) + leaps as u64 + u64::from(second)
}

/// The Unix second of one that is counted with its leap seconds.
pub fn to_unix(counted: u64) -> u64 {
    let has_passed = |&after: &u32| counted + 1 >= counted_second(after, 0);
    counted - AFTER_LEAP_SECONDS.into_iter().filter(has_passed).count() as u64
}

/// Every fourth year from 2000 to 2063 is a leap year.
fn start_of(epoch: u32) -> u64 {
    let (years, half) = (u64::from(epoch / 2), u64::from(epoch % 2));
    946_684_800 + DAY * (365 * years + years.div_ceil(4) + half * (181 + u64::from(years % 4 == 0)))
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

    #[test]
    fn epochs_start_again_in_2032() {
        for epoch in 0..128 {
            let day = jiff::civil::date(2000 + epoch / 2, 1 + 6 * (epoch % 2) as i8, 1);
            let start = jiff::tz::TimeZone::UTC.to_timestamp(day.into()).unwrap().as_second() as u64;
            assert_eq!(unix_second_near(epoch as u8 % 64, 9, start + 5000), start + 9, "{day}");
        }
    }
}
