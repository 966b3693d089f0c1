//! An empty object that every worker looks for, at several keys.
//!
//! A slow server holds up its keys through every address. So such an object also gets spare keys with known names,
//! `NAME~/1` and so on, which mostly lie on other servers. Any of them shows that it is there. None need be durable.
//!
//! The design is explained in `journal/measurements/why-the-night-fell-behind.md`.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use object_store::PutPayload;
use object_store::path::Path;
use tokio::time::timeout;

use super::copies::{checked, spare_folder};
use super::{Objects, SILENCE, timeouts};
use crate::Result;
use crate::endpoints::SHORTEST_DELAY;

/// The smallest erasure set. A store of no more servers has every key on all of them.
const SERVERS_OF_A_KEY: usize = 4;

impl Objects {
    /// Puts the object as usual, and at its other keys if they take it soon. No put goes on after this returns.
    pub async fn put_spread(&self, name: &str) -> Result<()> {
        let ((path, place), timeouts) = (self.locate(name)?, timeouts("put", 0));
        let put = async |key: Path| {
            let options = checked(&PutPayload::new()).await?;
            let once = timeouts.one_at_a_time();
            self.call(&place, once, |server| server.put_opts(&key, PutPayload::new(), options.clone())).await
        };
        let others =
            timeout(timeouts.ask_another, join_all(self.spread_keys(path).into_iter().skip(1).map(put)));
        tokio::join!(Box::pin(self.put(name, Vec::new())), others).0
    }

    /// The number of a key at which the object is, beginning with `first`. `None` proves nothing.
    pub async fn find_spread(&self, name: &str, first: usize) -> Option<usize> {
        let (path, place) = self.locate(name).ok()?;
        let keys = self.spread_keys(path);
        // Another key is better than the same one again.
        let least_delay = if keys.len() > 1 { SILENCE } else { Duration::ZERO };
        find_any(keys.len(), first, |number| self.find_key(&keys[number], &place, least_delay)).await
    }

    /// So many keys all lie on one server less than once in 250 times, if any need not.
    pub(super) fn keys_for_a_quick_one(&self) -> usize {
        match self.servers.all().len().div_ceil(SERVERS_OF_A_KEY) {
            1 => 1,
            2 => 8,
            3 => 6,
            _ => 4,
        }
    }

    fn spread_keys(&self, path: Path) -> Vec<Path> {
        let spares =
            (1..self.keys_for_a_quick_one()).map(|number| spare_folder(&path).join(number.to_string()));
        [path.clone()].into_iter().chain(spares).collect()
    }
}

/// Begins all the other looks once the first fails or is late. An object that has been deleted is not awaited at its slow keys.
async fn find_any<Look: Future<Output = Result<()>>>(
    count: usize,
    first: usize,
    look: impl Fn(usize) -> Look,
) -> Option<usize> {
    let (mut looks, mut asked, mut is_denied) = (FuturesUnordered::new(), 0, false);
    loop {
        let wanted = if asked == 0 { 1 } else { count };
        while asked < wanted {
            let number = (first + asked) % count;
            let found = look(number);
            looks.push(async move { found.await.map(|()| number) });
            asked += 1;
        }
        match timeout(SHORTEST_DELAY, looks.next()).await {
            Ok(Some(Ok(number))) => return Some(number),
            Ok(Some(Err(error))) => is_denied |= error.is_not_found(),
            Err(_) if asked < count || !is_denied => {}
            Ok(None) | Err(_) => return None,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::error::{Error, Kind};

    /// Each key answers after so many milliseconds whether it is there. Returns what is found, and when.
    async fn find(keys: &[(u64, bool)], first: usize) -> (Option<usize>, u128) {
        let start = Instant::now();
        let look = |number: usize| async move {
            sleep(Duration::from_millis(keys[number].0)).await;
            keys[number].1.then_some(()).ok_or_else(|| Error::new(Kind::NotFound, "key", "not found"))
        };
        (find_any(keys.len(), first, look).await, start.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_or_missing_key_hides_no_quick_one() {
        let keys = [(9000, true), (10, false), (10, true)];
        assert_eq!(find(&keys, 0).await, (Some(2), 260));
        assert_eq!(find(&keys, 2).await, (Some(2), 10));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_is_awaited_but_a_deleted_object_is_not() {
        assert_eq!(find(&[(9000, true), (9000, true)], 1).await, (Some(1), 9000));
        assert_eq!(find(&[(10, false), (9000, false)], 0).await, (None, 260));
        assert_eq!(find(&[(10, false)], 3).await, (None, 10));
    }
}
