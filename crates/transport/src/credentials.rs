//! The secret that makes a process a member of its cluster.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::hmac;
use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::Ed25519KeyPair;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::tls;

/// The cluster's key, which every member holds. It serializes as a string, to be kept secret.
#[derive(Clone)]
pub struct Credentials(pub(crate) Arc<Keys>);

pub(crate) struct Keys {
    pub pkcs8: Vec<u8>,
    pub challenge: hmac::Key,
    pub tls: tls::Configuration,
}

impl Credentials {
    /// Makes the key of a new cluster.
    pub fn generate() -> Self {
        let key =
            Ed25519KeyPair::generate_pkcs8(&SystemRandom::new()).expect("the system has random numbers");
        Self::from_pkcs8(key.as_ref().to_vec()).expect("a fresh key is valid")
    }

    /// A key that only those can make who hold this one, and that differs for each `context`.
    pub fn bound_to(&self, context: &str) -> Self {
        let seed = self.derive(&format!("kahn key bound to {context}"));
        let key = Ed25519KeyPair::from_seed_unchecked(seed.as_ref()).and_then(|key| Ok(key.to_pkcs8()?));
        Self::from_pkcs8(key.expect("any 32 bytes are a key").as_ref().to_vec())
            .expect("a fresh key is valid")
    }

    /// Text that tells this key from others, and gives nothing of it away.
    pub fn fingerprint(&self) -> String {
        hex::encode(&self.derive("kahn fingerprint").as_ref()[..8])
    }

    fn derive(&self, purpose: &str) -> hmac::Tag {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0.pkcs8), purpose.as_bytes())
    }

    fn from_pkcs8(pkcs8: Vec<u8>) -> Result<Self, rustls::Error> {
        let tls = tls::Configuration::new(&pkcs8)?;
        let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &pkcs8), b"kahn loopback challenge");
        let challenge = hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref());
        Ok(Self(Arc::new(Keys { pkcs8, challenge, tls })))
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credentials").finish_non_exhaustive()
    }
}

impl Serialize for Credentials {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(&self.0.pkcs8))
    }
}

impl<'de> Deserialize<'de> for Credentials {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let pkcs8 = hex::decode(String::deserialize(deserializer)?).map_err(D::Error::custom)?;
        Self::from_pkcs8(pkcs8).map_err(D::Error::custom)
    }
}
