//! Looking up the servers' names.
//!
//! While a machine's first name server is silent, each look-up takes seconds and then succeeds. So a look-up outlasts the
//! call that began it, the next call joins it, and the last answer serves meanwhile.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use reqwest::Url;
use tokio::sync::watch;
use tokio::time::timeout;

/// The last answer may be out of date, so a new one is given this long.
const PATIENCE: Duration = Duration::from_millis(100);

/// They are the whole process's, since each try to open a store has new clients.
static HOSTS: Mutex<BTreeMap<String, Host>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Default)]
struct Host(watch::Sender<Knowledge>);

#[derive(Default)]
struct Knowledge {
    addresses: Vec<SocketAddr>,
    is_being_looked_up: bool,
    failure: Option<Arc<io::Error>>,
}

impl Host {
    fn named(name: &str) -> Self {
        HOSTS.lock().expect("no holder panics").entry(name.into()).or_default().clone()
    }

    fn is_known(&self) -> bool {
        !self.0.borrow().addresses.is_empty()
    }

    async fn addresses(
        self,
        look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        if self.0.send_if_modified(|known| !std::mem::replace(&mut known.is_being_looked_up, true)) {
            let host = self.clone();
            // A command would wait at its exit for one of tokio's threads.
            if let Err(error) = std::thread::Builder::new().spawn(move || host.learn(look_up())) {
                self.learn(Err(error));
            }
        }
        let (patience, mut news) =
            (if self.is_known() { PATIENCE } else { Duration::MAX }, self.0.subscribe());
        _ = timeout(patience, news.wait_for(|known| !known.is_being_looked_up)).await;
        let known = self.0.borrow();
        match &known.failure {
            Some(failure) if known.addresses.is_empty() => Err(io::Error::other(failure.clone())),
            _ => Ok(known.addresses.clone()),
        }
    }

    fn learn(&self, answer: io::Result<Vec<SocketAddr>>) {
        self.0.send_modify(|known| {
            known.is_being_looked_up = false;
            match answer {
                Ok(addresses) => known.addresses = addresses,
                Err(error) => known.failure = Some(error.into()),
            }
        });
    }
}

/// It is quick once the name has [had an answer](await_answer). The ports are 0.
pub async fn addresses(name: String) -> io::Result<std::vec::IntoIter<SocketAddr>> {
    let found = Host::named(&name).addresses(move || Ok((name, 0).to_socket_addrs()?.collect()));
    Ok(found.await?.into_iter())
}

/// Returns once the name has ever been found, however long the look-up takes. Call it outside the limit for connecting.
pub async fn await_answer(name: &str) -> io::Result<()> {
    if name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok() || Host::named(name).is_known() {
        return Ok(());
    }
    addresses(name.into()).await.map(drop)
}

/// As [`await_answer`], for any of these URLs. A failure is left for the call to report.
pub async fn await_any(urls: &[String]) {
    let look_up = async |url: &String| await_answer(Url::parse(url).ok()?.host_str()?).await.ok();
    let mut look_ups = FuturesUnordered::from_iter(urls.iter().map(look_up));
    while look_ups.next().await == Some(None) {}
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::FutureExt;

    use super::*;

    fn at(last: u8) -> Vec<SocketAddr> {
        vec![([127, 0, 0, last], 0).into()]
    }

    #[tokio::test]
    async fn a_slow_look_up_outlasts_its_call_and_the_last_answer_serves_meanwhile() {
        let (host, failing) = (Host::default(), || Err(io::Error::other("no answer")));
        assert!(host.clone().addresses(failing).await.is_err());

        let (answer, asked) = mpsc::channel();
        assert!(host.clone().addresses(move || Ok(asked.recv().unwrap())).now_or_never().is_none());
        let (joined, _) =
            tokio::join! { biased; host.clone().addresses(failing), async { answer.send(at(1)) } };
        assert_eq!(joined.unwrap(), at(1));

        let (answer, asked) = mpsc::channel();
        assert_eq!(host.clone().addresses(move || Ok(asked.recv().unwrap())).await.unwrap(), at(1));
        answer.send(at(2)).unwrap();
        host.0.subscribe().wait_for(|known| !known.is_being_looked_up).await.unwrap();
        assert_eq!(host.addresses(failing).await.unwrap(), at(2));
    }
}
