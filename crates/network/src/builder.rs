//! Building a network in Rust.

use std::marker::PhantomData;

use kahn_process::{Element, In, Kind, Out, Params};
use serde_json::Value;

use crate::{ByteSize, ChannelSpec, Network, ProcessSpec};

/// A process that has been added to a [`Network`]. It is good for that network only.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessHandle(usize);

/// An output of one process, to which tokens of `T` are written.
#[derive(Clone, Copy, Debug)]
pub struct Outlet<T = u8>(ProcessHandle, usize, PhantomData<T>);

/// An input of one process, from which tokens of `T` are read.
#[derive(Clone, Copy, Debug)]
pub struct Inlet<T = u8>(ProcessHandle, usize, PhantomData<T>);

impl ProcessHandle {
    /// One of its outputs.
    pub fn output<T: Element>(self, port: Out<T>) -> Outlet<T> {
        Outlet(self, port.number(), PhantomData)
    }

    /// One of its inputs.
    pub fn input<T: Element>(self, port: In<T>) -> Inlet<T> {
        Inlet(self, port.number(), PhantomData)
    }

    /// An output by number. Its type is checked when the network is resolved.
    pub fn output_at(self, port: usize) -> Outlet {
        Outlet(self, port, PhantomData)
    }

    /// An input by number. Its type is checked when the network is resolved.
    pub fn input_at(self, port: usize) -> Inlet {
        Inlet(self, port, PhantomData)
    }
}

impl Network {
    /// An empty network for the job of this name.
    pub fn new(name: impl Into<String>) -> Self {
        Self { name: name.into(), ..Self::default() }
    }

    /// Adds a process. Parameters that are `None` are left out.
    ///
    /// # Panics
    /// If `K` does not serialize as a table of parameters.
    pub fn add<K: Kind>(&mut self, name: impl Into<String>, kind: K) -> ProcessHandle {
        self.add_untyped(name, K::NAME, params_of(&kind))
    }

    /// Adds a process of the kind with this name.
    pub fn add_untyped(&mut self, name: impl Into<String>, kind: &str, params: Params) -> ProcessHandle {
        self.processes.push(ProcessSpec { name: name.into(), kind: kind.into(), group: None, params });
        ProcessHandle(self.processes.len() - 1)
    }

    /// Puts processes in a group, so that they share a worker.
    pub fn group(&mut self, group: &str, processes: impl IntoIterator<Item = ProcessHandle>) {
        for process in processes {
            self.processes[process.0].group = Some(group.into());
        }
    }

    /// Adds a channel. The ports' types must be the same, unless one is `u8`, or the call does not compile:
    ///
    /// ```compile_fail,E0080
    /// # use kahn_process::{In, Out};
    /// # let mut network = kahn_network::Network::new("mismatch");
    /// # let a = network.add_untyped("a", "a", Default::default());
    /// network.connect(a.output(Out::<f32>::new(0, "power")), a.input(In::<u64>::new(0, "words")));
    /// ```
    pub fn connect<W: Element, R: Element>(&mut self, from: Outlet<W>, to: Inlet<R>) -> &mut ChannelSpec {
        const { assert!(types_match(W::TYPE, R::TYPE), "the ends of a channel have different token types") };
        let end = |process: ProcessHandle, port| format!("{}.{port}", self.processes[process.0].name);
        self.connect_named(end(from.0, from.1), end(to.0, to.1))
    }

    /// Adds a channel whose ends are written as in a file: `process.port`.
    pub fn connect_named(&mut self, from: impl Into<String>, to: impl Into<String>) -> &mut ChannelSpec {
        self.channels.push_mut(ChannelSpec { from: from.into(), to: to.into(), ..ChannelSpec::default() })
    }
}

impl ChannelSpec {
    /// States the starting capacity.
    pub fn capacity(&mut self, bytes: u64) -> &mut Self {
        self.capacity = Some(ByteSize(bytes));
        self
    }

    /// Puts 8-byte tokens of these values in the queue at the start.
    pub fn initial(&mut self, values: impl IntoIterator<Item = u64>) -> &mut Self {
        self.initial = values.into_iter().map(Into::into).collect();
        self
    }
}

/// A kind's parameters as they would stand in a file.
pub(crate) fn params_of<K: Kind>(kind: &K) -> Params {
    fn drop_nulls(value: &mut Value) {
        match value {
            Value::Object(table) => table.retain(|_, value| {
                drop_nulls(value);
                !value.is_null()
            }),
            Value::Array(items) => items.iter_mut().for_each(drop_nulls),
            _ => {}
        }
    }
    let mut value = serde_json::to_value(kind).unwrap_or_else(|error| panic!("kind `{}`: {error}", K::NAME));
    drop_nulls(&mut value);
    match value {
        Value::Object(params) => params,
        _ => panic!("kind `{}` must be a struct with braces", K::NAME),
    }
}

/// Whether tokens written as one [`Element::TYPE`] may be read as another.
pub(crate) const fn types_match(written: &str, read: &str) -> bool {
    const fn same(left: &[u8], right: &[u8]) -> bool {
        match (left, right) {
            ([l, left @ ..], [r, right @ ..]) => *l == *r && same(left, right),
            _ => left.len() == right.len(),
        }
    }
    let (written, read, any) = (written.as_bytes(), read.as_bytes(), u8::TYPE.as_bytes());
    same(written, read) || same(written, any) || same(read, any)
}
