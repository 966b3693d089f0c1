//! Summing the files that a network reads, as its job is submitted.

use std::collections::HashMap;
use std::fs::File;

use anyhow::{Context, Result};
use kahn_process::engine::guarded;
use kahn_process::{FileSum, PortCounts, Registry};

use crate::paths::declare_with_file;
use crate::{Network, ProcessSpec};

impl Network {
    /// The network with the sums of the files that kinds [ask for](kahn_process::Declaration::summed_files). It is
    /// `None` if that changes nothing. A process keeps what its `earlier` form had, while that fits its files.
    pub fn with_file_sums<'a>(
        &self,
        earlier: impl IntoIterator<Item = &'a ProcessSpec>,
        registry: &Registry,
    ) -> Result<Option<Network>> {
        let earlier: HashMap<_, _> = earlier.into_iter().map(|process| (&process.name, process)).collect();
        let (mut summed, mut known) = (None, HashMap::new());
        for (index, ProcessSpec { name, kind, params, .. }) in self.processes.iter().enumerate() {
            let old = earlier.get(name).filter(|old| old.kind == *kind);
            let Some(kind) = registry.get(kind) else { continue };
            let declared = declare_with_file(kind, params, PortCounts::default());
            let (files, survey) = declared.map(|it| (it.summed_files, it.survey)).unwrap_or_default();
            if files.is_empty() || params.contains_key(FileSum::PARAMETER) {
                continue;
            }
            let mut params = params.clone();
            if let Some(old) = old {
                // Earlier builds summed only parts of a file.
                let Some(sums) = old.params.get(FileSum::PARAMETER) else { continue };
                params.insert(FileSum::PARAMETER.into(), sums.clone());
            }
            if old.is_none() || guarded(|| (kind.instantiate)(&params)?.open()).is_err() {
                let mut sums = Vec::new();
                params.remove(FileSum::PARAMETER);
                for file @ (path, length) in &files {
                    let survey = survey.filter(|_| sums.is_empty());
                    let key = (file.clone(), survey.map(|_| kind.name));
                    if !known.contains_key(&key) {
                        let sum = File::open(path).and_then(|file| FileSum::of(&file, *length));
                        let unreadable = || format!("process `{name}`: {} cannot be read", path.display());
                        let mut sum = sum.with_context(unreadable)?;
                        if let Some(survey) = survey {
                            sum.survey = guarded(|| survey(&params)).with_context(unreadable)?;
                        }
                        known.insert(key.clone(), sum);
                    }
                    let mut sum = known[&key].clone();
                    sum.name = path
                        .file_name()
                        .filter(|_| !sums.is_empty())
                        .and_then(|it| Some(it.to_str()?.into()));
                    sums.push(sum);
                }
                params.insert(FileSum::PARAMETER.into(), serde_json::to_value(sums)?);
            }
            summed.get_or_insert_with(|| self.clone()).processes[index].params = params;
        }
        Ok(summed)
    }
}
