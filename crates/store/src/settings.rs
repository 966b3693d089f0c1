//! The environment variables that say how to reach S3 and etcd.

use std::collections::BTreeMap;
use std::path::PathBuf;

/// Where this user's processes keep notes.
pub fn state_folder() -> Option<PathBuf> {
    let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(state.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("kahn"))
}

/// A copy of the relevant variables, without space around them. An empty one counts as unset.
#[derive(Clone, Default)]
pub struct Settings(pub BTreeMap<String, String>);

impl Settings {
    pub fn from_environment() -> Self {
        let variables = std::env::vars_os()
            .filter_map(|(name, value)| Some((name.into_string().ok()?, value.to_str()?.trim().to_owned())))
            .filter(|(name, value)| {
                (name.starts_with("AWS_") || name.starts_with("KAHN_")) && !value.is_empty()
            });
        Self(variables.collect())
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }
}
