//! Making the paths among a network's parameters absolute, so that they mean the same on every worker.

use std::collections::HashMap;
use std::io;
use std::path::{self, Path};

use kahn_process::engine::guarded;
use kahn_process::{KindEntry, Params, PortCounts, Registry};
use serde_json::Value;

use crate::Network;

impl Network {
    /// The network with each relative `PathBuf` parameter joined to the current directory, and with what kinds
    /// [pin](kahn_process::Declaration::pinned) of their files. It is `None` if that changes nothing.
    pub fn with_pinned_files(&self, registry: &Registry) -> io::Result<Option<Network>> {
        let (mut absolute, mut is_path) = (None, HashMap::new());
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
                    let path = path.map_err(|path| io::Error::other(format!("{path:?} is not UTF-8")))?;
                    let network: &mut Network = absolute.get_or_insert_with(|| self.clone());
                    *value_at(&mut network.processes[index].params, &place) = path.into();
                }
            }
            for (key, value) in pinned(kind, &process.params) {
                absolute.get_or_insert_with(|| self.clone()).processes[index].params.insert(key, value);
            }
        }
        Ok(absolute)
    }
}

/// What a kind would add to its parameters. Most processes name no file, and are not asked.
fn pinned(kind: &KindEntry, params: &Params) -> Params {
    let declare = || guarded(|| (kind.declare)(params, PortCounts::default())).ok();
    let may_name_file = |value: &Value| value.is_string() || value[0].is_string();
    let declaration = params.values().any(may_name_file).then(declare).flatten();
    let mut pinned = declaration.map(|declaration| declaration.pinned).unwrap_or_default();
    pinned.retain(|key, _| !params.contains_key(key));
    pinned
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
