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
