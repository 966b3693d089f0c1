//! The file that makes a directory or a prefix a store.

use kahn_transport::Credentials;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The file or object that makes a directory or a prefix a store.
pub const NAME: &str = "kahn-store.json";

/// Covers the descriptor, the layout of the store, and the framing of the log.
const FORMAT: u32 = 1;

#[derive(Clone, Serialize, Deserialize)]
pub struct Descriptor {
    format: u32,
    pub cluster: String,
    /// The servers that hold the log; none if it is in the store's directory.
    pub etcd: Vec<String>,
    pub credentials: Credentials,
}

impl Descriptor {
    pub fn generate(etcd: Vec<String>) -> Self {
        let random = aws_lc_rs::rand::generate::<[u8; 16]>(&aws_lc_rs::rand::SystemRandom::new());
        let cluster = hex::encode(random.expect("the system has random numbers").expose());
        Self { format: FORMAT, cluster, etcd, credentials: Credentials::generate() }
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("a descriptor is plain JSON")
    }

    /// The key, as it stands in the file.
    pub fn key_text(&self) -> String {
        serde_json::to_string(&self.credentials).expect("a key is a string")
    }

    pub fn decode(place: &str, bytes: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Envelope {
            format: u32,
        }
        let damaged = |error| Error::corrupt(place, format!("the store's descriptor is damaged: {error}"));
        match serde_json::from_slice::<Envelope>(bytes).map_err(damaged)?.format {
            FORMAT => serde_json::from_slice(bytes).map_err(damaged),
            other => Err(Error::refused(
                place,
                format!(
                    "the store has format {other}, and this kahn reads format {FORMAT}: use a newer kahn"
                ),
            )),
        }
    }
}
