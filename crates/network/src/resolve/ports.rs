//! Matching channels to ports, one to one.

use std::fmt;
use std::ops::Range;

use kahn_process::{Declaration, Role};

use super::Resolver;
use crate::{NetworkError, did_you_mean};

const NO_CHANNEL: usize = usize::MAX;

/// A process's inputs or its outputs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    Input,
    Output,
}

/// One declared port, or a row of them.
pub(crate) struct Row {
    pub(crate) numbers: Range<usize>,
    pub(crate) name: &'static str,
    pub(crate) element: &'static str,
    pub(crate) is_single: bool,
}

/// One end of a channel, with its port as written.
#[derive(Clone, Copy)]
pub(super) struct End<'a> {
    pub(super) process: usize,
    pub(super) port: &'a str,
}

#[derive(Clone, Copy)]
pub(super) struct Port {
    pub(super) process: usize,
    pub(super) number: usize,
    /// Its index among the declaration's inputs or outputs.
    pub(super) declared: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Wire {
    pub(super) from: Port,
    pub(super) to: Port,
}

impl Side {
    /// The key of a channel that names a port on this side.
    pub(super) fn key(self) -> &'static str {
        if self == Side::Input { "to" } else { "from" }
    }

    /// Whether the runtime, and not a channel, connects this side.
    pub(crate) fn has_no_channel(self, role: Role) -> bool {
        matches!((self, role), (Side::Output, Role::Sink) | (Side::Input, Role::Live { .. }))
    }

    pub(crate) fn rows(self, declaration: &Declaration) -> impl Iterator<Item = Row> + '_ {
        let (inputs, outputs) = match self {
            Side::Input => (&declaration.inputs[..], &[][..]),
            Side::Output => (&[][..], &declaration.outputs[..]),
        };
        let inputs = inputs.iter().map(|port| (port.first, port.row, port.name, port.element));
        let outputs = outputs.iter().map(|port| (port.first, port.row, port.name, port.element));
        inputs.chain(outputs).map(|(first, row, name, element)| Row {
            numbers: first..first.saturating_add(row.unwrap_or(1)),
            name,
            element,
            is_single: row.is_none(),
        })
    }

    /// The rows that take channels.
    pub(crate) fn open_rows(self, declaration: &Declaration) -> impl Iterator<Item = Row> + '_ {
        self.rows(declaration).filter(move |_| !self.has_no_channel(declaration.role))
    }
}

impl fmt::Display for Side {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Side::Input { "input" } else { "output" })
    }
}

impl Row {
    fn find(&self, port: &str) -> Option<usize> {
        let number = match port.parse() {
            Ok(number) => number,
            Err(_) if self.is_single => (port == self.name).then_some(self.numbers.start)?,
            Err(_) => self.numbers.start.checked_add(port.strip_prefix(self.name)?.parse().ok()?)?,
        };
        self.numbers.contains(&number).then_some(number)
    }

    fn name_of(&self, number: usize) -> String {
        if self.is_single {
            self.name.into()
        } else {
            format!("{}{}", self.name, number - self.numbers.start)
        }
    }
}

impl Resolver<'_> {
    pub(super) fn wire(&mut self, ends: &[[End; 2]]) -> Result<(), NetworkError> {
        let unwired = |side: Side| {
            let count = |declaration| side.open_rows(declaration).map(|row| row.numbers.len()).sum();
            self.declarations.iter().map(|declaration| vec![NO_CHANNEL; count(declaration)]).collect()
        };
        (self.inputs, self.outputs) = (unwired(Side::Input), unwired(Side::Output));
        for (channel, &[from, to]) in ends.iter().enumerate() {
            let (from, to) =
                (self.attach(channel, Side::Output, from)?, self.attach(channel, Side::Input, to)?);
            self.wires.push(Wire { from, to });
        }
        for process in 0..self.declarations.len() {
            for side in [Side::Input, Side::Output] {
                if let Some(number) = self.first_free(process, side) {
                    let (port, name) =
                        (self.port_name(process, side, number), &self.network.processes[process].name);
                    let fix = format!("add one with {} = \"{name}.{number}\"", side.key());
                    let message = format!("{side} {number} (`{port}`) has no channel; {fix}");
                    return Err(self.network.process_error(process, None, message));
                }
            }
        }
        Ok(())
    }

    fn attach(&mut self, channel: usize, side: Side, end: End) -> Result<Port, NetworkError> {
        let End { process, port } = end;
        let mistake = |message| Err(self.network.channel_error(channel, side.key(), message));
        let mut rows = side.open_rows(&self.declarations[process]).enumerate();
        let Some((declared, number)) = rows.find_map(|(index, row)| Some((index, row.find(port)?))) else {
            return mistake(self.no_such_port(side, end));
        };
        drop(rows);
        let channels = if side == Side::Input { &mut self.inputs } else { &mut self.outputs };
        match std::mem::replace(&mut channels[process][number], channel) {
            NO_CHANNEL => Ok(Port { process, number, declared }),
            earlier => {
                let (name, earlier) =
                    (&self.network.processes[process].name, &self.network.channels[earlier]);
                let fix = match (self.first_free(process, side), side) {
                    (Some(free), _) => format!("did you mean `{name}.{free}`?"),
                    (None, Side::Output) => "put a `fork` after it".into(),
                    (None, Side::Input) => "put a `gather` or a `merge` before it".into(),
                };
                let (from, to) = (&earlier.from, &earlier.to);
                mistake(format!(
                    "{side} {number} of `{name}` already has the channel `{from}` -> `{to}`; {fix}"
                ))
            }
        }
    }

    fn no_such_port(&self, side: Side, End { process, port }: End) -> String {
        let spec = &self.network.processes[process];
        let fix = match self.channels(process, side).len() {
            0 => format!("a `{}` has no {side}s, so are `from` and `to` the wrong way round?", spec.kind),
            count if port.parse::<u64>().is_err() => {
                let names: Vec<_> = (0..count).map(|number| self.port_name(process, side, number)).collect();
                did_you_mean(port, names.iter().map(String::as_str))
            }
            1 => format!("its only {side} is number 0"),
            count => format!("its {side}s are numbered 0 to {}, and each needs a channel", count - 1),
        };
        format!("`{}` has no {side} `{port}`; {fix}", spec.name)
    }

    fn channels(&self, process: usize, side: Side) -> &[usize] {
        if side == Side::Input { &self.inputs[process] } else { &self.outputs[process] }
    }

    fn first_free(&self, process: usize, side: Side) -> Option<usize> {
        self.channels(process, side).iter().position(|&channel| channel == NO_CHANNEL)
    }

    fn port_name(&self, process: usize, side: Side, number: usize) -> String {
        let row = side.rows(&self.declarations[process]).find(|row| row.numbers.contains(&number));
        row.expect("the port is declared").name_of(number)
    }
}
