//! Checking a process's parameters, and what its kind declares.

use std::collections::BTreeMap;

use kahn_process::engine::guarded;
use kahn_process::{Declaration, KindEntry, Params, PortCounts, Registry, Role, Size};
use schemars::SchemaGenerator;
use schemars::generate::SchemaSettings;
use serde_json::Value;

use super::ports::Side;
use crate::file::with_suggestion;
use crate::{ByteSize, did_you_mean, limits};

/// The key at fault, if known, and the message.
pub(crate) type Mistake = (Option<String>, String);

/// The JSON Schema of a kind's parameters, with no references unless a type is recursive.
pub(crate) fn inline_schema(entry: &KindEntry) -> Value {
    (entry.schema)(&mut schema_generator()).to_value()
}

pub(crate) fn schema_generator() -> SchemaGenerator {
    SchemaSettings::draft07().with(|settings| settings.inline_subschemas = true).into_generator()
}

/// Declares processes, working out each kind's keys only once.
pub(crate) struct Declarer<'a> {
    registry: &'a Registry,
    shapes: BTreeMap<&'static str, Shape>,
}

impl<'a> Declarer<'a> {
    pub(crate) fn new(registry: &'a Registry) -> Self {
        Self { registry, shapes: BTreeMap::new() }
    }

    pub(crate) fn declare(
        &mut self,
        kind: &str,
        params: &Params,
        connected: PortCounts,
    ) -> Result<Declaration, Mistake> {
        let Some(entry) = self.registry.get(kind) else {
            let fix = did_you_mean(kind, self.registry.iter().map(|entry| entry.name));
            return Err((Some("kind".into()), format!("unknown kind `{kind}`; {fix}")));
        };
        let shape = self.shapes.entry(entry.name).or_insert_with(|| Shape::of_kind(entry));
        for (key, value) in params {
            if key == "kind" || key == "group" {
                return Err((None, format!("kind `{kind}` cannot have a parameter called `{key}`")));
            }
            if let Some((path, fix)) = shape.unknown_key(key, value) {
                return Err((Some(key.clone()), format!("kind `{kind}` has no parameter `{path}`; {fix}")));
            }
        }
        let declare = |params: &Params| guarded(|| (entry.declare)(params, connected));
        let declaration = declare(params).map_err(|error| {
            let message = format!("{error:#}");
            if !error.is::<serde_json::Error>() {
                let named = message.split('`').skip(1).step_by(2).find(|&word| params.contains_key(word));
                return (named.map(str::to_owned), message);
            }
            // Serde does not say which value it refused. It is the one without which the message changes.
            let is_at_fault = |key: &&String| {
                let mut others = params.clone();
                others.remove(*key);
                declare(&others).err().is_none_or(|error| format!("{error:#}") != message)
            };
            let is_missing = |key: &str| !params.contains_key(key) && shape.keys.contains_key(key);
            let lacks_key = message
                .strip_prefix("missing field `")
                .is_some_and(|rest| is_missing(rest.trim_end_matches('`')));
            match params.keys().find(is_at_fault).filter(|_| !lacks_key).cloned() {
                Some(key) => (Some(key.clone()), format!("`{key}`: {}", with_suggestion(message))),
                None => (None, with_suggestion(message)),
            }
        })?;
        check_declaration(&declaration)
            .map_err(|message| (None, format!("kind `{kind}` declares {message}")))?;
        Ok(declaration)
    }
}

/// Catches the mistakes of a kind's author, which would otherwise surface on a worker.
fn check_declaration(declaration: &Declaration) -> Result<(), String> {
    for side in [Side::Input, Side::Output] {
        let mut rows: Vec<_> =
            side.rows(declaration).map(|row| row.numbers).filter(|row| !row.is_empty()).collect();
        rows.sort_by_key(|row| row.start);
        let next_port = rows.iter().try_fold(0, |next, row| (row.start == next).then_some(row.end));
        match next_port {
            None => return Err(format!("{side}s whose numbers overlap or leave a gap; number them from 0")),
            Some(count) if count > limits::CHANNELS => {
                return Err(format!("{count} {side}s, which is too many"));
            }
            Some(count) if side.has_no_channel(declaration.role) && count != 1 => {
                return Err(format!("other {side}s beside the one that the runtime connects"));
            }
            Some(_) => {}
        }
    }
    let fed = match declaration.role {
        Role::Live { token_bytes: 0 } => return Err("fed tokens of 0 bytes".into()),
        Role::Live { token_bytes } => Some(token_bytes),
        _ => None,
    };
    let sizes = declaration.outputs.iter().filter_map(|output| match output.size {
        Size::Exactly(bytes) | Size::AtMost(bytes) => Some(bytes),
        Size::LikeInputs { .. } => None,
    });
    if let Some(bytes) = sizes.chain(fed).find(|&bytes| bytes as u64 > limits::TOKEN_BYTES) {
        return Err(format!("tokens of {bytes} bytes; the most is {}", ByteSize(limits::TOKEN_BYTES)));
    }
    if !(0.0..f64::INFINITY).contains(&declaration.may_wait) {
        return Err(format!("a wait of {} s", declaration.may_wait));
    }
    let mut estimates =
        declaration.outputs.iter().filter_map(|output| output.traffic).chain(declaration.cost);
    match estimates.find(|estimate| !(0.0..f64::INFINITY).contains(estimate)) {
        Some(estimate) => Err(format!("a cost or traffic of {estimate}")),
        None => Ok(()),
    }
}

/// The keys that a value may have, over all the alternatives of its schema.
#[derive(Default)]
pub(crate) struct Shape {
    keys: BTreeMap<String, Shape>,
    /// For the items of a list, and the values of a table that takes any key.
    rest: Option<Box<Shape>>,
    /// Whether the schema says nothing useful here.
    is_open: bool,
}

impl Shape {
    pub(crate) fn of_kind(entry: &KindEntry) -> Self {
        let mut shape = Self::default();
        shape.include(&inline_schema(entry));
        shape
    }

    /// The keys, unless any will do.
    pub(crate) fn keys(&self) -> Option<impl Iterator<Item = &str>> {
        (!self.is_open && self.rest.is_none()).then(|| self.keys.keys().map(String::as_str))
    }

    fn include(&mut self, schema: &Value) {
        let alternatives = ["allOf", "anyOf", "oneOf"].into_iter().filter_map(|key| schema[key].as_array());
        let alternatives: Vec<_> = alternatives.flatten().collect();
        let is_typed = ["type", "const", "enum"].iter().any(|key| schema.get(key).is_some());
        self.is_open |= !is_typed && alternatives.is_empty();
        self.is_open |= schema.get("patternProperties").is_some() || schema.get("prefixItems").is_some();
        for alternative in alternatives {
            self.include(alternative);
        }
        for (key, schema) in schema["properties"].as_object().into_iter().flatten() {
            self.keys.entry(key.clone()).or_default().include(schema);
        }
        for key in ["items", "additionalProperties"] {
            if let Some(schema) = schema.get(key).filter(|&schema| schema != false) {
                self.rest.get_or_insert_default().include(schema);
            }
        }
    }

    /// The path of a key that doesn't belong in this entry of a table, and the likely fix.
    fn unknown_key(&self, key: &str, value: &Value) -> Option<(String, String)> {
        match self.keys.get(key).or(self.rest.as_deref()) {
            _ if self.is_open => None,
            Some(shape) => shape.unknown_within(value).map(|(path, fix)| (format!("{key}.{path}"), fix)),
            None if strsim::osa_distance(key, "group") <= 1 => {
                Some((key.into(), did_you_mean(key, ["group"])))
            }
            None => Some((key.into(), did_you_mean(key, self.keys.keys().map(String::as_str)))),
        }
    }

    fn unknown_within(&self, value: &Value) -> Option<(String, String)> {
        match value {
            _ if self.is_open => None,
            // With no keys, a table is the wrong type here, which the kind reports better.
            Value::Object(_) if self.keys.is_empty() && self.rest.is_none() => None,
            Value::Object(table) => table.iter().find_map(|(key, value)| self.unknown_key(key, value)),
            Value::Array(items) => items.iter().find_map(|item| self.rest.as_ref()?.unknown_within(item)),
            _ => None,
        }
    }
}
