//! The live workers, and how hard each works.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use kahn_protocol::control::WorkerView;
use serde::Serialize;

use crate::window::Window;

#[derive(Serialize)]
pub struct Worker {
    #[serde(flatten)]
    pub view: WorkerView,
    /// The part of its threads' time that goes on firings.
    busy: Option<f64>,
    send_rate: Option<f64>,
}

/// Each worker's busy nanoseconds and sent bytes, by address.
#[derive(Default)]
pub struct WorkerRates(BTreeMap<String, Window<(u64, u64)>>);

impl WorkerRates {
    /// Returns the workers in order of address, so that each keeps its place on the page.
    pub fn update(&mut self, mut views: Vec<WorkerView>) -> Vec<Worker> {
        views.sort_by_cached_key(|view| view.address.parse::<SocketAddr>().ok());
        let mut known = std::mem::take(&mut self.0);
        let with_rates = |view: WorkerView| {
            let mut window = known.remove(&view.address).unwrap_or_default();
            window.push_from_zero(
                view.counted_nanoseconds as f64 / 1e9,
                (view.busy_nanoseconds, view.sent_bytes),
            );
            let busy =
                window.rate(|(busy, _)| *busy).map(|rate| (rate / 1e9 / f64::from(view.threads)).min(1.0));
            let send_rate = window.rate(|(_, sent)| *sent);
            self.0.insert(view.address.clone(), window);
            Worker { view, busy, send_rate }
        };
        views.into_iter().map(with_rates).collect()
    }
}
