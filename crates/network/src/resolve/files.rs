//! Refusing a network that would write over its own input or output.

use std::collections::HashMap;
use std::path::Path;

use super::Resolver;
use crate::{NetworkError, real_path};

impl Resolver<'_> {
    pub(super) fn check_files(&self) -> Result<(), NetworkError> {
        let mut writers = HashMap::new();
        let refusal = |index, verb: &str, path: &Path, writer: usize| {
            let (path, writer) = (path.display(), &self.network.processes[writer].name);
            let message =
                format!("it {verb} {path}, which `{writer}` writes; give `{writer}` a file of its own");
            Err(self.network.process_error(index, None, message))
        };
        for (index, declaration) in self.declarations.iter().enumerate() {
            if let Some(path) = &declaration.writes_file
                && let Some(writer) = writers.insert(real_path(path), index)
            {
                return refusal(index, "writes", path, writer);
            }
        }
        for (index, declaration) in self.declarations.iter().enumerate() {
            if let Some(path) = declaration.reads_file.as_ref().filter(|_| !writers.is_empty())
                && let Some(&writer) = writers.get(&real_path(path))
            {
                return refusal(index, "reads", path, writer);
            }
        }
        Ok(())
    }
}
