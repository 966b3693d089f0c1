//! Reading network files, and finding the line of a mistake.
//!
//! The design is explained in `journal/decisions/network-files.md`.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use kahn_process::Registry;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_json::value::RawValue;
use toml::de::DeTable;
use toml::value::Datetime;

use crate::error::Item;
use crate::unique_keys::UniqueKeys;
use crate::{ByteSize, Graph, Network, NetworkError, did_you_mean, limits};

/// Characters of a line that an error quotes.
const LONGEST_QUOTE: usize = 120;

/// The syntax of a network file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// A `.toml` file.
    Toml,
    /// A `.json` file.
    Json,
}

impl Network {
    /// Reads a TOML or JSON file, and checks it against the kinds of this build.
    pub fn load(path: impl AsRef<Path>, registry: &Registry) -> Result<Network, NetworkError> {
        Self::load_resolved(path, registry).map(|(network, _)| network)
    }

    /// As [`Network::load`], keeping the graph that checking it made.
    pub fn load_resolved(
        path: impl AsRef<Path>,
        registry: &Registry,
    ) -> Result<(Network, Graph), NetworkError> {
        let path = path.as_ref();
        let text = read(path).map_err(|message| NetworkError::new(Item::Whole, None, message));
        text.and_then(|(text, format)| Self::parse(&text, format, registry))
            .map_err(|error| NetworkError { file: Some(path.into()), ..error })
    }

    /// Parses the text of a file and resolves it. A mistake is reported with its line.
    pub fn parse(text: &str, format: Format, registry: &Registry) -> Result<(Network, Graph), NetworkError> {
        let source = Source::new(text, format);
        let network = source.parse()?;
        let graph = network.resolve(registry).map_err(|error| source.locate_in_expanded(error))?;
        if format == Format::Json {
            source.read::<UniqueKeys>()?;
        }
        Ok((network, graph))
    }

    /// Parses JSON, without resolving it.
    pub fn from_json(text: &str) -> Result<Network, NetworkError> {
        Source::new(text, Format::Json).parse()
    }

    /// Parses TOML, without resolving it.
    pub fn from_toml(text: &str) -> Result<Network, NetworkError> {
        Source::new(text, Format::Toml).parse()
    }
}

fn read(path: &Path) -> Result<(String, Format), String> {
    let cannot_read = |error: io::Error| match error.kind() {
        io::ErrorKind::InvalidData => "the file is not UTF-8 text; save it as UTF-8".into(),
        _ => format!("cannot read the file: {error}"),
    };
    let file = File::open(path).map_err(cannot_read)?;
    let format = match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
        Some("toml") => Format::Toml,
        Some("json") => Format::Json,
        _ => return Err("a network file's name must end in `.toml` or `.json`".into()),
    };
    let text = io::read_to_string(file.take(limits::FILE_BYTES + 1)).map_err(cannot_read)?;
    if text.len() as u64 > limits::FILE_BYTES {
        return Err(format!("a network file holds at most {}", ByteSize(limits::FILE_BYTES)));
    }
    Ok((text, format))
}

struct Source<'a> {
    text: &'a str,
    format: Format,
}

/// One step down from the top of a file.
#[derive(Clone, Copy)]
enum Step<'a> {
    Key(&'a str),
    Index(usize),
}

impl<'a> Source<'a> {
    fn new(text: &'a str, format: Format) -> Self {
        Self { text: text.trim_start_matches('\u{feff}'), format }
    }

    fn parse(&self) -> Result<Network, NetworkError> {
        let mut network = self.as_written()?;
        if self.format == Format::Toml {
            adapt_toml_values(&mut network).map_err(|error| self.locate(error))?;
        }
        network.expanded().map_err(|error| self.locate(error))
    }

    fn as_written(&self) -> Result<Network, NetworkError> {
        self.read()
    }

    fn read<T: DeserializeOwned>(&self) -> Result<T, NetworkError> {
        let parsed = match self.format {
            Format::Toml => toml::from_str(self.text).map_err(|error| {
                (error.message().to_owned(), error.span().map(|span| self.line_at(span.start)))
            }),
            Format::Json => serde_json::from_str(self.text).map_err(|error| {
                let place = format!(" at line {} column {}", error.line(), error.column());
                (error.to_string().trim_end_matches(&place).to_owned(), Some(error.line().max(1)))
            }),
        };
        parsed.map_err(|(message, line)| {
            // Quoting the line shows up what a parser's message hides, such as a no-break space.
            let text = line.and_then(|line| self.text.lines().nth(line - 1)).map_or("", str::trim_ascii);
            let shown: String = text
                .chars()
                .map(|c| if c.is_ascii_graphic() { c.into() } else { c.escape_debug().to_string() })
                .take(LONGEST_QUOTE)
                .collect();
            let quote = if shown.is_empty() { shown } else { format!("\n    {shown}") };
            NetworkError { line, ..NetworkError::new(Item::Whole, None, with_suggestion(message) + &quote) }
        })
    }

    fn locate_in_expanded(&self, error: NetworkError) -> NetworkError {
        match self.as_written().ok().and_then(|network| network.template_of(error.item)) {
            Some(item) => self.locate(NetworkError { item, ..error }),
            None => error,
        }
    }

    /// Parsing again only when there is a mistake keeps places out of [`Network`].
    fn locate(&self, error: NetworkError) -> NetworkError {
        let Ok(network) = self.as_written() else { return error };
        let mut path = match error.item {
            Item::Whole => vec![],
            Item::Process(index) => vec![Step::Key("processes"), Step::Key(&network.processes[index].name)],
            Item::Channel(index) => vec![Step::Key("channels"), Step::Index(index)],
        };
        path.extend(error.key.as_deref().map(Step::Key));
        let offset = match self.format {
            Format::Toml => toml_offset(self.text, &path),
            Format::Json => json_offset(self.text, &path),
        };
        NetworkError { line: offset.map(|offset| self.line_at(offset)), ..error }
    }

    fn line_at(&self, offset: usize) -> usize {
        1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
    }
}

/// Parameters are JSON values. A TOML date becomes a string; `inf` and `nan`, which arrive as null, are refused.
fn adapt_toml_values(network: &mut Network) -> Result<(), NetworkError> {
    fn adapt(value: &mut Value) -> bool {
        if value.is_object()
            && let Ok(date) = Datetime::deserialize(value.clone())
        {
            *value = date.to_string().into();
        }
        match value {
            Value::Array(items) => items.iter_mut().all(adapt),
            Value::Object(table) => table.values_mut().all(adapt),
            _ => !value.is_null(),
        }
    }
    for index in 0..network.processes.len() {
        let mut params = network.processes[index].params.iter_mut();
        if let Some(key) = params.find_map(|(key, value)| (!adapt(value)).then(|| key.clone())) {
            return Err(network.process_error(index, Some(&key), format!("`{key}` must be a finite number")));
        }
    }
    Ok(())
}

/// Where the value at the end of `path` starts, or the last one on the way that exists.
fn toml_offset(text: &str, path: &[Step]) -> Option<usize> {
    let root = toml::de::DeValue::Table(DeTable::parse(text).ok()?.into_inner());
    let values = path.iter().scan(&root, |value, step| {
        let inner = match *step {
            Step::Key(key) => value.get(key)?,
            Step::Index(index) => value.get(index)?,
        };
        *value = inner.get_ref();
        Some(inner.span().start)
    });
    values.last()
}

/// As [`toml_offset`].
fn json_offset(text: &str, path: &[Step]) -> Option<usize> {
    let values = path.iter().scan(text, |value, step| {
        let inner = match *step {
            Step::Key(key) => *serde_json::from_str::<HashMap<String, &RawValue>>(value).ok()?.get(key)?,
            Step::Index(index) => *serde_json::from_str::<Vec<&RawValue>>(value).ok()?.get(index)?,
        };
        *value = inner.get();
        Some(value.as_ptr().addr() - text.as_ptr().addr())
    });
    values.last()
}

/// Rewords serde's messages about keys and choices, so that they give the likely fix.
pub(crate) fn with_suggestion(message: String) -> String {
    let mut quoted = message.split('`').skip(1).step_by(2);
    match (message.split(" `").next(), quoted.next()) {
        (Some("unknown field"), Some(key)) => format!("unknown key `{key}`; {}", did_you_mean(key, quoted)),
        (Some("unknown variant"), Some(word)) => {
            format!("unknown value `{word}`; {}", did_you_mean(word, quoted))
        }
        (Some("missing field"), Some(key)) => format!("`{key}` is missing; add it"),
        _ => message
            .replace("expected u64", "expected a whole number from 0 to 2^64-1")
            .replace("expected f64", "expected a number")
            .replace("expected a sequence", "expected a list in [ ]"),
    }
}
