//! Making the paths among a network's parameters absolute, so that they mean the same on every worker.

use std::collections::HashMap;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use kahn_process::engine::guarded;
use kahn_process::{Declaration, FileSum, KindEntry, Params, PortCounts, Registry};
use serde_json::Value;

use crate::{Network, ProcessSpec};

impl Network {
    /// The network with each relative `PathBuf` parameter joined to the current directory, and with what kinds
    /// [pin](kahn_process::Declaration::pinned) of their files. It is `None` if that changes nothing.
    pub fn with_pinned_files(&self, registry: &Registry) -> Result<Option<Network>> {
        let (mut absolute, mut is_path, mut graph) = (None, HashMap::new(), None);
        for (index, process) in self.processes.iter().enumerate() {
            let Some(kind) = registry.get(&process.kind) else { continue };
            let mut texts = Vec::new();
            for (key, value) in &process.params {
                find_relative(value, &mut vec![Step::Key(key)], &mut texts);
            }
            for (place, text) in texts {
                let field: Vec<_> =
                    place.iter().filter(|step| matches!(step, Step::Key(_))).copied().collect();
                let probe = || wants_path(kind, &process.params, &place);
                if *is_path.entry((kind.name, field)).or_insert_with(probe) {
                    let path = path::absolute(text)?.into_os_string().into_string();
                    let path = path.map_err(|path| anyhow!("{path:?} is not UTF-8"))?;
                    let network: &mut Network = absolute.get_or_insert_with(|| self.clone());
                    *value_at(&mut network.processes[index].params, &place) = path.into();
                }
            }
            let declaration = match declare_with_file(kind, &process.params, PortCounts::default()) {
                Ok(declaration) => declaration,
                // It may only miss its ports. Any other error would leave its file unpinned.
                Err(_) => {
                    let graph = match &graph {
                        Some(graph) => graph,
                        None => graph.insert(self.resolve(registry)?),
                    };
                    let own = graph.process(graph.find(&process.name).expect("it has been resolved"));
                    declare_with_file(kind, &process.params, own.port_counts())
                        .with_context(|| format!("process `{}`", process.name))?
                }
            };
            for (key, value) in
                declaration.pinned.into_iter().filter(|(key, _)| !process.params.contains_key(key))
            {
                absolute.get_or_insert_with(|| self.clone()).processes[index].params.insert(key, value);
            }
        }
        Ok(absolute)
    }

    /// The network with what an earlier form of its job pinned of the files that processes read, since those go on from
    /// where they were in them. Says why, if such a file is no longer the same. Processes that start `afresh` are left out.
    pub fn with_pins_of(
        &self,
        old: &Network,
        afresh: impl Fn(&str) -> bool,
        registry: &Registry,
    ) -> Result<Network> {
        let old: HashMap<_, _> = old.processes.iter().map(|process| (&process.name, process)).collect();
        let mut network = self.clone();
        for ProcessSpec { name, kind, params, .. } in &mut network.processes {
            let old = old.get(name).filter(|old| old.kind == *kind && !afresh(name));
            let (Some(old), Some(kind)) = (old, registry.get(kind)) else { continue };
            // The old file may have been moved.
            let declare = |params| declare_with_file(kind, params, PortCounts::default()).ok();
            let declared = declare(&old.params).or_else(|| declare(params));
            let Some(declared) = declared.filter(|declared| declared.reads_file.is_some()) else { continue };
            let sums = (!declared.summed_files.is_empty()).then_some(FileSum::PARAMETER);
            let keys = declared.pinned.keys().map(String::as_str).chain(sums);
            let pins = keys.filter_map(|key| Some((key.to_owned(), old.params.get(key)?.clone())));
            let pins = Params::from_iter(pins);
            if !pins.is_empty() {
                params.extend(pins);
                guarded(|| (kind.instantiate)(params)?.open())
                    .with_context(|| format!("process `{name}`"))?;
            }
        }
        Ok(network)
    }
}

/// Without links or `..`, as far as this machine knows. The file need not exist.
pub fn real_path(path: &Path) -> PathBuf {
    let in_directory = || {
        let directory = path::absolute(path).ok()?.parent()?.canonicalize().ok()?;
        Some(directory.join(path.file_name()?))
    };
    path.canonicalize().ok().or_else(in_directory).unwrap_or_else(|| path.into())
}

/// The files that exist, and that any parameter of a network's processes names. It needs no kinds.
pub struct NamedFiles<'a>(HashMap<PathBuf, &'a str>);

impl<'a> NamedFiles<'a> {
    /// Takes each process's name and parameters.
    pub fn of(processes: impl Iterator<Item = (&'a str, &'a Params)>) -> Self {
        let mut files = HashMap::new();
        for (name, params) in processes {
            let mut values = Vec::from_iter(params.values());
            while let Some(value) = values.pop() {
                match value {
                    Value::Array(items) => values.extend(items),
                    Value::Object(table) => values.extend(table.values()),
                    Value::String(text) if text.contains(['/', '.']) => {
                        files.extend(Path::new(text).canonicalize().map(|file| (file, name)))
                    }
                    _ => {}
                }
            }
        }
        Self(files)
    }

    /// A process that names this file.
    pub fn user_of(&self, path: &Path) -> Option<&'a str> {
        self.0.get(&path.canonicalize().ok()?).copied()
    }
}

/// Most processes name no file, and are not asked.
pub(crate) fn declare_with_file(
    kind: &KindEntry,
    params: &Params,
    connected: PortCounts,
) -> Result<Declaration> {
    let may_name_file = |value: &Value| value.is_string() || value[0].is_string();
    match params.values().any(may_name_file) {
        true => guarded(|| (kind.declare)(params, connected)),
        false => Ok(Declaration::default()),
    }
}

/// One step into a process's parameters. The first is a key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Step<'a> {
    Key(&'a str),
    Index(usize),
}

/// Lists the strings that would be relative if they were paths.
fn find_relative<'a>(value: &'a Value, place: &mut Vec<Step<'a>>, found: &mut Vec<(Vec<Step<'a>>, &'a str)>) {
    let mut enter = |step, value| {
        place.push(step);
        find_relative(value, place, found);
        place.pop();
    };
    match value {
        Value::Array(items) => (0..).zip(items).for_each(|(index, item)| enter(Step::Index(index), item)),
        Value::Object(table) => table.iter().for_each(|(key, item)| enter(Step::Key(key), item)),
        Value::String(text) if !text.is_empty() && Path::new(text).is_relative() => {
            found.push((place.clone(), text))
        }
        _ => {}
    }
}

fn value_at<'a>(params: &'a mut Params, place: &[Step]) -> &'a mut Value {
    let [Step::Key(first), rest @ ..] = place else { unreachable!("parameters are a table") };
    rest.iter().fold(&mut params[*first], |value, step| match *step {
        Step::Key(key) => &mut value[key],
        Step::Index(index) => &mut value[index],
    })
}

/// A schema shows a path as any other string, but serde tells what it expected when given something else.
fn wants_path(kind: &KindEntry, params: &Params, place: &[Step]) -> bool {
    let mut params = params.clone();
    *value_at(&mut params, place) = true.into();
    let refusal = guarded(|| (kind.declare)(&params, PortCounts::default())).err();
    refusal.is_some_and(|refusal| refusal.to_string().ends_with("expected path string"))
}
