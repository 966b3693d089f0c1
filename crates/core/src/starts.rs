//! The fresh starts of users' sinks on this worker. They clear away what is outside the store, and cannot be
//! interrupted, so no later run of their job may begin until they are over.
//!
//! The leader waits for as long as it is told of one. If it cannot be told, the worker is killed before it stops waiting.

use std::collections::BTreeSet;
use std::sync::Weak;

use kahn_protocol::control::Control;
use kahn_protocol::limits::FATAL_PAUSE;
use kahn_protocol::time::Time;

#[derive(Default)]
pub(crate) struct Starts {
    /// As in [`Input::Starting`](crate::io::Input::Starting).
    held: Vec<Weak<String>>,
    led_at: Time,
}

impl Starts {
    pub fn note(&mut self, folder: Weak<String>) {
        self.held.push(folder);
    }

    /// The folders of their jobs.
    pub fn folders(&mut self) -> BTreeSet<String> {
        self.held.retain(|folder| folder.strong_count() > 0);
        self.held.iter().filter_map(|folder| Some(folder.upgrade()?.to_string())).collect()
    }

    /// A leader that the log doesn't answer may have been replaced.
    pub fn hear_leader(&mut self, now: Time, message: &Control) {
        if matches!(message, Control::Heartbeat(heartbeat) if heartbeat.has_log) {
            self.led_at = now;
        }
    }

    pub fn deadline(&self) -> Time {
        self.led_at + FATAL_PAUSE
    }
}
