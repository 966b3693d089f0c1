//! Templates: one process or channel in a file that stands for many.
//!
//! A process whose name, or a channel whose ends, mention ranges in braces is repeated for every
//! combination of their values.

mod pattern;

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use self::pattern::Pattern;
use crate::error::Item;
use crate::{ByteSize, ChannelSpec, Network, NetworkError, ProcessSpec, limits};

/// The values that a name in braces takes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "a range is a count like `1200`, or `{ first = 1, last = 1200 }`"
)]
pub(crate) enum Range {
    /// This many, from 0.
    Count(u64),
    /// From `first` to `last`, both included.
    Span { first: u64, last: u64 },
}

pub(crate) type Ranges = BTreeMap<String, Range>;

impl Range {
    fn first_and_count(self) -> (u64, u64) {
        match self {
            Range::Count(count) => (0, count),
            Range::Span { first, last } => {
                (first, last.checked_sub(first).map_or(0, |more| more.saturating_add(1)))
            }
        }
    }
}

/// The ranges over which one template is repeated.
struct Repeats<'a>(Vec<(&'a str, Range)>);

impl<'a> Repeats<'a> {
    fn over(ranges: &'a Ranges, texts: &[&str]) -> Result<Self, String> {
        let mut used = BTreeMap::new();
        for text in texts.iter().filter(|text| text.contains('{')) {
            for name in Pattern::parse(text)?.names() {
                let (name, range) = ranges.get_key_value(name).ok_or_else(|| match ranges.len() {
                    0 => format!(
                        "no range is called `{name}`; add `{name} = COUNT` to a table called `ranges`"
                    ),
                    _ => format!(
                        "no range is called `{name}`; {}",
                        crate::did_you_mean(name, ranges.keys().map(|key| &**key))
                    ),
                })?;
                used.insert(name.as_str(), *range);
            }
        }
        Ok(Self(used.into_iter().collect()))
    }

    fn count(&self) -> u64 {
        self.0.iter().fold(1, |count, (_, range)| count.saturating_mul(range.first_and_count().1))
    }

    /// The value of each range in each copy, in order of name.
    fn bindings(&self) -> impl Iterator<Item = Vec<(&'a str, u64)>> {
        (0..self.count()).map(|mut copy| {
            let bind = |&(name, range): &(&'a str, Range)| {
                let (first, count) = range.first_and_count();
                let value = first + copy % count;
                copy /= count;
                (name, value)
            };
            let mut values: Vec<_> = self.0.iter().rev().map(bind).collect();
            values.reverse();
            values
        })
    }
}

impl Network {
    /// The network with every template written out. Its size is checked first.
    pub(crate) fn expanded(self) -> Result<Network, NetworkError> {
        self.check_ranges()?;
        if !self.has_templates() {
            return Ok(Network { ranges: Ranges::new(), ..self });
        }
        let (processes, channels) = self.checked_repeats()?;
        let mut expanded = Network {
            name: self.name.clone(),
            capacity: self.capacity,
            lockstep: self.lockstep,
            ..Network::default()
        };
        for (index, (template, repeats)) in self.processes.iter().zip(processes).enumerate() {
            for values in repeats.bindings() {
                let copy = fill_process(template, &values)
                    .map_err(|(key, message)| self.process_error(index, key, message));
                expanded.processes.push(copy?);
            }
        }
        for (index, (template, repeats)) in self.channels.iter().zip(channels).enumerate() {
            let mistake = |key| move |message| (key, message);
            let fill_all = |channels: &mut Vec<ChannelSpec>| {
                let from = Pattern::parse(&template.from).map_err(mistake("from"))?;
                let to = Pattern::parse(&template.to).map_err(mistake("to"))?;
                repeats.bindings().try_for_each(|values| {
                    let (from, to) = (
                        from.text(&values).map_err(mistake("from"))?,
                        to.text(&values).map_err(mistake("to"))?,
                    );
                    channels.push(ChannelSpec {
                        from,
                        to,
                        capacity: template.capacity,
                        initial: template.initial.clone(),
                    });
                    Ok(())
                })
            };
            fill_all(&mut expanded.channels)
                .map_err(|(key, message): (_, String)| self.channel_error(index, key, message))?;
        }
        Ok(expanded)
    }

    fn check_ranges(&self) -> Result<(), NetworkError> {
        let mistake = self.ranges.iter().find_map(|(name, range)| match range {
            _ if name == "capacity" => {
                Some("`capacity` is among the ranges; move it above the first `[table]`".into())
            }
            Range::Span { first, last } if first.saturating_sub(*last) > 1 => {
                Some(format!("range `{name}` runs backwards, from {first} to {last}"))
            }
            _ => None,
        });
        mistake.map_or(Ok(()), |message: String| Err(NetworkError::new(Item::Whole, Some("ranges"), message)))
    }

    fn has_templates(&self) -> bool {
        self.processes.iter().any(|process| process.name.contains('{'))
            || self.channels.iter().any(|channel| channel.from.contains('{') || channel.to.contains('{'))
    }

    /// The template from which an item of the expanded network came.
    pub(crate) fn template_of(&self, item: Item) -> Option<Item> {
        let find = |repeats: Vec<Repeats>, copy: usize| {
            let mut copies = 0;
            repeats.iter().position(|repeats| {
                copies += repeats.count();
                copies > copy as u64
            })
        };
        let (processes, channels) = self.checked_repeats().ok()?;
        match item {
            Item::Whole => Some(item),
            Item::Process(copy) => find(processes, copy).map(Item::Process),
            Item::Channel(copy) => find(channels, copy).map(Item::Channel),
        }
    }

    /// The repeats of each process and each channel, if together they are within the limits.
    fn checked_repeats(&self) -> Result<(Vec<Repeats<'_>>, Vec<Repeats<'_>>), NetworkError> {
        let mut bytes = 0u64;
        let mut admit = |texts: &[&str], text_bytes: usize, count: &mut u64, (what, most): (&str, usize)| {
            let repeats = Repeats::over(&self.ranges, texts)?;
            *count = count.saturating_add(repeats.count());
            bytes = bytes.saturating_add(repeats.count().saturating_mul(text_bytes as u64));
            if *count > most as u64 {
                Err(format!("it brings the network to {count} {what}; the most is {most}"))
            } else if bytes > limits::FILE_BYTES {
                Err(format!("written out, it takes the file past {}", ByteSize(limits::FILE_BYTES)))
            } else {
                Ok(repeats)
            }
        };
        let (mut processes, mut channels, mut counts) = (Vec::new(), Vec::new(), [0; 2]);
        for (index, process) in self.processes.iter().enumerate() {
            let text_bytes = json_bytes(&(&process.name, &process.kind, &process.group, &process.params));
            let repeats =
                admit(&[&process.name], text_bytes, &mut counts[0], ("processes", limits::PROCESSES));
            processes.push(repeats.map_err(|message| self.process_error(index, None, message))?);
        }
        for (index, channel) in self.channels.iter().enumerate() {
            let ends = [&*channel.from, &channel.to];
            let repeats = admit(&ends, json_bytes(channel), &mut counts[1], ("channels", limits::CHANNELS));
            channels.push(repeats.map_err(|message| self.channel_error(index, "from", message))?);
        }
        Ok((processes, channels))
    }
}

fn json_bytes(value: &impl Serialize) -> usize {
    serde_json::to_vec(value).expect("every key is a string").len()
}

/// One copy of a process. A mistake comes with its key.
fn fill_process<'a>(
    template: &'a ProcessSpec,
    values: &[(&str, u64)],
) -> Result<ProcessSpec, (Option<&'a str>, String)> {
    let mut copy = template.clone();
    if template.name.contains('{') {
        let fill = |text: &str| Pattern::parse(text)?.text(values);
        copy.name = fill(&template.name).map_err(|message| (None, message))?;
        copy.group =
            template.group.as_deref().map(fill).transpose().map_err(|message| (Some("group"), message))?;
        let is_packed = template.kind == "python" && template.params.contains_key("program");
        for (key, value) in template.params.keys().zip(copy.params.values_mut()) {
            match &**key {
                "program" if is_packed => Ok(()),
                "settings" if is_packed => check_own_settings(value, values),
                _ => fill_value(value, values),
            }
            .map_err(|message| (Some(key.as_str()), message))?;
        }
    }
    Ok(copy)
}

/// A Python stage's own values are no templates. One that mentions a range may be meant as either.
fn check_own_settings(settings: &Value, values: &[(&str, u64)]) -> Result<(), String> {
    let is_range = |name: &&str| values.iter().any(|(range, _)| range == name);
    let mentions_a_range = |text: &&str| Pattern::parse(text).is_ok_and(|it| it.names().iter().any(is_range));
    let texts = settings.as_object().into_iter().flat_map(|table| table.values().filter_map(Value::as_str));
    texts.into_iter().find(mentions_a_range).map_or(Ok(()), |text| {
        Err(format!(
            "{text:?} mentions a range, but a stage's own settings are not filled in; add each copy by itself"
        ))
    })
}

fn fill_value(value: &mut Value, values: &[(&str, u64)]) -> Result<(), String> {
    match value {
        Value::String(text) => Pattern::parse(text)?.value(values).map(|filled| *value = filled),
        Value::Array(items) => items.iter_mut().try_for_each(|item| fill_value(item, values)),
        Value::Object(table) => table.values_mut().try_for_each(|item| fill_value(item, values)),
        _ => Ok(()),
    }
}
