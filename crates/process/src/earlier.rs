//! Lets the jobs of an earlier release go on, though a built-in kind has a new version.
//!
//! A restored process first writes again what its readers have had, and that must be the same bytes. So it works as
//! its job's version did until the leader changes its setting [`UPGRADED`], which takes effect beyond any replay.

use std::marker::PhantomData;
use std::time::Duration;

use schemars::JsonSchema;
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Damage, Declaration, Kind, KindEntry, Read, Reads, Registry, Result, Settings, Writes};

/// The setting that ends an earlier version's way of working.
pub const UPGRADED: &str = "upgraded";

/// What a registry calls an earlier version of a kind.
pub fn name(kind: &str, version: u32) -> String {
    format!("{kind}@{version}")
}

/// The built-in kind that stands in for this version of one, if there is a later version.
pub fn stand_in<'a>(kind: &str, version: u32, registry: &'a Registry) -> Option<&'a KindEntry> {
    registry.get(&name(kind, version)).filter(|_| !registry.is_own(kind))
}

/// The kind and the version in such a name.
pub fn stood_in_for(name: &str) -> Option<(&str, u32)> {
    name.split_once('@').and_then(|(kind, version)| Some((kind, version.parse().ok()?)))
}

/// Whether it is such a name.
pub fn stands_in(name: &str) -> bool {
    stood_in_for(name).is_some()
}

/// The state of today's kind.
pub type StateOf<V> = <<V as Version>::Kind as Kind>::State;

/// An earlier version of a kind, with the same ports and parameters. The kind is no sink, and has no settings.
pub trait Version: Send + 'static {
    /// Today's kind.
    type Kind: Kind;
    /// See [`name`].
    const NAME: &'static str;
    /// Whether it defines [`Version::fire`].
    const DIFFERS: bool = true;
    /// The state as that version stored it.
    type Stored: Default + Serialize + DeserializeOwned;
    /// What of that only [`Version::fire`] needs.
    type Rest: Default + Serialize + DeserializeOwned + Send;

    /// Converts a state.
    fn convert(stored: Self::Stored) -> (StateOf<Self>, Self::Rest);

    /// Fires as that version did.
    fn fire(
        kind: &mut Self::Kind,
        (state, _): (&mut StateOf<Self>, &mut Self::Rest),
        input: <Self::Kind as Kind>::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        kind.fire(state, input, writes)
    }
}

/// The kind that stands in for an earlier version.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(bound = "")]
#[schemars(bound = "", rename = "Earlier")]
pub struct Earlier<V: Version> {
    #[serde(flatten)]
    kind: V::Kind,
    #[serde(default)]
    upgraded: bool,
}

/// Its state. It is stored behind an empty one of the earlier version, so a state that ends there is one to convert.
pub struct Converted<V: Version>(StateOf<V>, V::Rest);

impl<V: Version> Converted<V> {
    fn of(stored: V::Stored) -> Self {
        let (state, rest) = V::convert(stored);
        Self(state, rest)
    }
}

impl<V: Version> Default for Converted<V> {
    fn default() -> Self {
        Self::of(V::Stored::default())
    }
}

impl<V: Version> Serialize for Converted<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (V::Stored::default(), 1_u8, (&self.0, &self.1)).serialize(serializer)
    }
}

impl<'de, V: Version> Deserialize<'de> for Converted<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Parts<V>(PhantomData<V>);
        impl<'de, V: Version> Visitor<'de> for Parts<V> {
            type Value = Converted<V>;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                write!(formatter, "a state of `{}`", V::NAME)
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Converted<V>, A::Error> {
                let stored = parts.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
                if !matches!(parts.next_element::<u8>(), Ok(Some(_))) {
                    return Ok(Converted::of(stored));
                }
                let (state, rest) = parts.next_element()?.ok_or_else(|| Error::invalid_length(2, &self))?;
                Ok(Converted(state, rest))
            }
        }
        deserializer.deserialize_tuple(3, Parts(PhantomData))
    }
}

impl<V: Version> Kind for Earlier<V> {
    const NAME: &'static str = V::NAME;
    const KEEPS_TIME: bool = V::Kind::KEEPS_TIME;
    const SETTINGS: Settings = if V::DIFFERS { Settings::named(&[UPGRADED]) } else { Settings::NONE };
    type State = Converted<V>;
    type Input = <V::Kind as Kind>::Input;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        self.kind.declare(declare)
    }

    fn open(&mut self) -> Result<()> {
        self.kind.open()
    }

    fn read(&self, state: &Converted<V>, reads: &mut Reads) -> Read<Self::Input> {
        self.kind.read(&state.0, reads)
    }

    fn fire(
        &mut self,
        Converted(state, rest): &mut Converted<V>,
        input: Self::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        if !self.upgraded {
            return V::fire(&mut self.kind, (state, rest), input, writes);
        }
        *rest = V::Rest::default();
        self.kind.fire(state, input, writes)
    }

    fn due(&self, state: &Converted<V>) -> Option<Duration> {
        self.kind.due(&state.0)
    }

    fn is_cheap_to_save(&self, state: &Converted<V>) -> bool {
        self.kind.is_cheap_to_save(&state.0)
    }

    fn damage(&self, state: &Converted<V>) -> Option<Damage> {
        self.kind.damage(&state.0)
    }
}
