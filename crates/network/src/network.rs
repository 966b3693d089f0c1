//! A network as data: what a file says.

use std::fmt;

use kahn_process::Params;
use schemars::JsonSchema;
use serde::de::{self, MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Number, Value};

use crate::error::Item;
use crate::names::natural_order;
use crate::template::Ranges;
use crate::{ByteSize, NetworkError};

/// Processes, and the channels between them.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a table with `name`, `processes` and `channels`")]
pub struct Network {
    /// The job's name.
    pub name: String,
    /// The starting capacity of every channel that states none. Without one, the runtime chooses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacity: Option<ByteSize>,
    /// Whether the sources' tokens count the same time, so that `kahn stop` ends all after the same number.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lockstep: bool,
    /// The numbers that templates go through. Reading a file writes its templates out, and empties this.
    #[serde(default, skip_serializing_if = "Ranges::is_empty")]
    #[schemars(description = "The numbers that a name in braces stands for, as in `antenna{a}`.")]
    pub(crate) ranges: Ranges,
    /// Where editors find this schema. It has no effect.
    #[serde(default, rename = "$schema", skip_serializing)]
    #[allow(dead_code)]
    pub(crate) schema: Option<String>,
    /// The processes, by name.
    #[serde(serialize_with = "serialize_processes", deserialize_with = "deserialize_processes")]
    #[schemars(with = "Params")]
    pub processes: Vec<ProcessSpec>,
    /// The channels. Every port has exactly one.
    #[serde(default, deserialize_with = "deserialize_channels")]
    #[schemars(with = "Vec<ChannelSpec>")]
    pub channels: Vec<ChannelSpec>,
}

/// One process of a [`Network`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ProcessSpec {
    /// Its name, which is unique in the network.
    pub name: String,
    /// What it does.
    pub kind: String,
    /// Processes of one group share a worker.
    pub group: Option<String>,
    /// The kind's parameters.
    pub params: Params,
}

/// A queue from one process's output to another's input.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ChannelSpec {
    /// The writer, as `process.port`. A port is a number or a name; a bare `process` means port 0.
    pub from: String,
    /// The reader, written likewise.
    pub to: String,
    /// The starting capacity, in bytes of tokens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacity: Option<ByteSize>,
    /// The values of 8-byte tokens that are in the queue at the start, in the channel's type.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub initial: Vec<Number>,
}

impl Network {
    /// The network as JSON, in one form whatever the order of its keys, processes and channels.
    pub fn to_json(&self) -> String {
        let mut canonical = self.clone();
        canonical.processes.sort_by(|left, right| natural_order(&left.name, &right.name));
        for process in &mut canonical.processes {
            process.params.sort_keys();
            process.params.values_mut().for_each(Value::sort_all_objects);
        }
        for end in canonical.channels.iter_mut().flat_map(|channel| [&mut channel.from, &mut channel.to]) {
            if !end.contains('.') {
                end.push_str(".0");
            }
        }
        canonical.channels.sort_by(|left, right| natural_order(&left.from, &right.from));
        serde_json::to_string(&canonical).expect("every key is a string")
    }

    /// The network as TOML, with a line for each process and channel. It fails if a parameter is null.
    pub fn to_toml(&self) -> Result<String, NetworkError> {
        fn inline(value: impl Serialize) -> Result<String, toml::ser::Error> {
            let mut text = String::new();
            value.serialize(toml::ser::ValueSerializer::new(&mut text))?;
            Ok(text)
        }
        let write = || {
            let mut text = format!("name = {}\n", inline(&self.name)?);
            text.extend(self.capacity.map(|capacity| format!("capacity = {}\n", capacity.0)));
            text.extend(self.lockstep.then_some("lockstep = true\n"));
            text += "\nchannels = [\n";
            for channel in &self.channels {
                text += &format!("  {},\n", inline(channel)?);
            }
            text += "]\n\n[processes]\n";
            for process in &self.processes {
                let is_bare = process.name.is_ascii() && crate::check_name(&process.name).is_ok();
                let key = if is_bare { process.name.clone() } else { inline(&process.name)? };
                text += &format!("{key} = {}\n", inline(ProcessTable(process))?);
            }
            Ok(text)
        };
        write().map_err(|error: toml::ser::Error| {
            NetworkError::new(Item::Whole, None, format!("TOML cannot hold this network ({error}); use JSON"))
        })
    }
}

/// Networks are equal if [`Network::to_json`] gives the same text.
impl PartialEq for Network {
    fn eq(&self, other: &Self) -> bool {
        self.to_json() == other.to_json()
    }
}

/// A process without its name, which is its key in a file.
struct ProcessTable<'a>(&'a ProcessSpec);

impl Serialize for ProcessTable<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut table = serializer.serialize_map(None)?;
        table.serialize_entry("kind", &self.0.kind)?;
        self.0.group.iter().try_for_each(|group| table.serialize_entry("group", group))?;
        self.0.params.iter().try_for_each(|(key, value)| table.serialize_entry(key, value))?;
        table.end()
    }
}

fn serialize_processes<S: Serializer>(processes: &[ProcessSpec], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(processes.iter().map(|process| (&process.name, ProcessTable(process))))
}

/// Keeps the order, and repeated names too, for `resolve` to report.
fn deserialize_processes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<ProcessSpec>, D::Error> {
    struct Processes;

    impl<'de> Visitor<'de> for Processes {
        type Value = Vec<ProcessSpec>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a table of processes by name")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut table: A) -> Result<Self::Value, A::Error> {
            let mut processes = Vec::new();
            while let Some(name) = table.next_key()? {
                processes.push(table.next_value_seed(ProcessSeed { name })?);
            }
            Ok(processes)
        }
    }

    deserializer.deserialize_map(Processes)
}

/// Takes only tables. Serde would also fill a channel from a list, and TOML drop the values left over.
fn deserialize_channels<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<ChannelSpec>, D::Error> {
    struct Table(ChannelSpec);
    struct TableVisitor;

    impl<'de> Visitor<'de> for TableVisitor {
        type Value = Table;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a table with `from` and `to`")
        }

        fn visit_map<A: MapAccess<'de>>(self, table: A) -> Result<Table, A::Error> {
            ChannelSpec::deserialize(de::value::MapAccessDeserializer::new(table)).map(Table)
        }
    }

    impl<'de> Deserialize<'de> for Table {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            deserializer.deserialize_map(TableVisitor)
        }
    }

    Ok(Vec::deserialize(deserializer)?.into_iter().map(|Table(channel)| channel).collect())
}

struct ProcessSeed {
    name: String,
}

impl<'de> de::DeserializeSeed<'de> for ProcessSeed {
    type Value = ProcessSpec;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<ProcessSpec, D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for ProcessSeed {
    type Value = ProcessSpec;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "process `{}` to be a table with a `kind`", self.name)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut table: A) -> Result<ProcessSpec, A::Error> {
        let Self { name } = self;
        let (mut kind, mut group, mut params) = (None, None, Params::new());
        while let Some(key) = table.next_key::<String>()? {
            let is_repeated = match key.as_str() {
                "kind" => kind.replace(table.next_value()?).is_some(),
                "group" => group.replace(table.next_value()?).is_some(),
                _ => params.insert(key.clone(), table.next_value()?).is_some(),
            };
            if is_repeated {
                return Err(de::Error::custom(format!("process `{name}` has `{key}` twice; remove one")));
            }
        }
        let Some(kind) = kind else {
            let has_dot = params.values().any(|value| value.get("kind").is_some());
            let fix = if has_dot { "a name cannot hold a `.`" } else { "add one, to say what it does" };
            return Err(de::Error::custom(format!("process `{name}` has no `kind`; {fix}")));
        };
        Ok(ProcessSpec { name, kind, group: group.flatten(), params })
    }
}
