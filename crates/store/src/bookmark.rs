//! A client's own copy of a bucket's descriptor, with which it finds etcd and the workers while S3 withholds that.
//!
//! It has the cluster's key, so it is sealed with the S3 secret, and gives nobody more than that secret does.
//! All of this blocks. The design is explained in `journal/decisions/status-without-s3.md`.

use std::fs;
use std::path::PathBuf;

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use aws_lc_rs::digest::{SHA256, digest};

use crate::descriptor::Descriptor;
use crate::files::{Staged, make_private_directory};
use crate::location::Location;
use crate::place::Place;
use crate::s3;
use crate::settings::state_folder;
use crate::site::{Found, Site};

pub struct Bookmark {
    path: PathBuf,
    key: RandomizedNonceKey,
}

impl Bookmark {
    /// There is none for a directory, or without a secret.
    pub fn of(Site { location, settings }: &Site) -> Option<Self> {
        let Location::S3 { .. } = location else { return None };
        // Buckets on different servers may have one name.
        let name = format!("{location}\n{}", s3::endpoints(settings).ok()?.join(","));
        let key = format!("{name}\n{}", settings.get("AWS_SECRET_ACCESS_KEY")?);
        let [name, key] = [name, key].map(|text| digest(&SHA256, text.as_bytes()));
        let path = state_folder()?.join("stores").join(hex::encode(name));
        Some(Self { path, key: RandomizedNonceKey::new(&AES_256_GCM, key.as_ref()).ok()? })
    }

    fn open(&self) -> Option<Vec<u8>> {
        let mut bytes = fs::read(&self.path).ok()?;
        let (nonce, sealed) = bytes.split_first_chunk_mut::<NONCE_LEN>()?;
        Some(self.key.open_in_place(Nonce::from(&*nonce), Aad::empty(), sealed).ok()?.to_vec())
    }

    pub fn read(&self) -> Option<Found> {
        let (descriptor, place) = serde_json::from_slice(&self.open()?).ok()?;
        Some(Found { descriptor, place, read_only: None })
    }

    pub fn write(&self, descriptor: &Descriptor, place: &Place) -> Option<()> {
        let (mut bytes, folder) = (serde_json::to_vec(&(descriptor, place)).ok()?, self.path.parent()?);
        if self.open().as_ref() != Some(&bytes) {
            let nonce = self.key.seal_in_place_append_tag(Aad::empty(), &mut bytes).ok()?;
            make_private_directory(folder).ok()?;
            Staged::write(folder, &[nonce.as_ref(), &bytes]).ok()?.replace(&self.path).ok()?;
        }
        Some(())
    }
}
