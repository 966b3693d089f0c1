//! What a Python stage is: its pickled code, and what it declares. `kahn/stages/shipping.py` writes it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use kahn_process::prelude::*;
use kahn_process::{InputDeclaration, OutputDeclaration, Params};
use serde_json::Value;

use crate::child::lock;

/// The ports that a firing reads, a token at each mention. `None` once the stage has ended.
pub type NextReads = Option<Vec<usize>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Program {
    pub code: String,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    pub first_reads: NextReads,
    pub memory: u64,
    pub state_bytes: u64,
    pub table_bytes: u64,
    pub cost: Option<f64>,
    /// What a worker must have.
    pub needs: Vec<String>,
    /// Variables that make NumPy choose the same code on every processor that has those.
    pub settings: BTreeMap<String, String>,
    /// By logger, as the script had set them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub log_levels: BTreeMap<String, i32>,
    /// Whether it writes to another system. It then has one input, and no output.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_sink: bool,
    /// The attributes that `kahn set` may change.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub settable: BTreeMap<String, Setting>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setting {
    pub first: Value,
    low: Option<f64>,
    high: Option<f64>,
    /// Its first value is a whole number of over 64 bits, as text.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_long: bool,
}

impl Setting {
    fn check(&self, value: &Value) -> Result<()> {
        let long = value.as_str().filter(|_| self.is_long && *value == self.first);
        let (is_alike, wanted) = match &self.first {
            Value::Bool(_) => (value.is_boolean(), "true or false"),
            Value::String(_) if !self.is_long => (value.is_string(), "a text"),
            first if first.is_f64() => (value.is_number(), "a number"),
            _ => (long.is_some() || value.is_number() && !value.is_f64(), "a whole number of up to 64 bits"),
        };
        ensure!(is_alike, "{value} is not {wanted}");
        let (low, high) = (self.low.unwrap_or(f64::NEG_INFINITY), self.high.unwrap_or(f64::INFINITY));
        ensure!(
            value.as_f64().or_else(|| long?.parse().ok()).is_none_or(|it| (low..=high).contains(&it)),
            "{value} is not from {low} to {high}"
        );
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Input {
    name: String,
    element: String,
    pub tokens: u32,
    pub may_end: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Output {
    name: String,
    element: String,
    tokens: u32,
    /// `None` if its tokens are no longer than the inputs'.
    most_bytes: Option<usize>,
    is_fixed: bool,
    /// Earlier releases stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    layout: Option<u32>,
}

impl Program {
    pub fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.inputs.extend(self.inputs.iter().enumerate().map(|(first, port)| InputDeclaration {
            first,
            row: None,
            name: lasting(&port.name),
            element: lasting(&port.element),
            tokens: port.tokens,
        }));
        declare.outputs.extend(self.outputs.iter().enumerate().map(|(first, port)| OutputDeclaration {
            first,
            row: None,
            name: lasting(&port.name),
            element: lasting(&port.element),
            size: match port.most_bytes {
                Some(bytes) if port.is_fixed => Size::Exactly(bytes),
                Some(bytes) => Size::AtMost(bytes),
                None => Size::LikeInputs { first: 0 },
            },
            tokens: port.tokens,
            traffic: None,
            layout: port.layout,
        }));
        if self.is_sink {
            ensure!(self.inputs.len() == 1 && self.outputs.is_empty(), "a sink has one input, and no output");
            declare.sink(Size::LikeInputs { first: 0 }).tokens(self.inputs[0].tokens);
        }
        let reads: usize = self.inputs.iter().map(|port| port.tokens as usize).sum();
        // The state is in Python, and this worker keeps its last pickle.
        declare.state_bytes = (self.state_bytes as usize).saturating_add(reads * size_of::<usize>());
        declare.table_bytes = self.kept_bytes() as usize;
        declare.scratch_bytes = self.shared_bytes() as usize;
        declare.cost = self.cost;
        Ok(())
    }

    /// That its settings may have their first values, and these.
    pub fn check_settings(&self, values: &Params) -> Result<()> {
        for (name, value) in self.settable.iter().map(|(name, it)| (name, &it.first)).chain(values) {
            let Some(setting) = self.settable.get(name) else {
                let names = Vec::from_iter(self.settable.keys().map(String::as_str)).join("`, `");
                ensure!(
                    !names.is_empty(),
                    "it has no settings; declare `{name}` as a `kahn.Setting` in its class"
                );
                bail!("`{name}` is not one of its settings, which are `{names}`");
            };
            setting.check(value).with_context(|| format!("the setting `{name}`"))?;
        }
        Ok(())
    }

    /// What each process adds to its interpreter.
    pub fn kept_bytes(&self) -> u64 {
        self.state_bytes.saturating_add(self.table_bytes)
    }

    /// What an interpreter needs once, whichever of its processes fires or is saved.
    pub fn shared_bytes(&self) -> u64 {
        self.memory.saturating_add(self.state_bytes.saturating_mul(2))
    }
}

/// Declarations name ports by `&'static str`. Each different name is kept once.
fn lasting(name: &str) -> &'static str {
    static NAMES: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());
    let mut names = lock(&NAMES);
    let kept = names.get(name).copied().unwrap_or_else(|| String::from(name).leak());
    names.insert(kept);
    kept
}
