//! The kinds that a build knows, by name.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use schemars::{Schema, SchemaGenerator};

use crate::engine::{Instance, Process};
use crate::view::View;
use crate::{Codec, Declaration, Kind, PortCounts, Result, fingerprint};

/// A process's parameters: the keys of its table in a network file, other than `kind` and `group`.
pub type Params = serde_json::Map<String, serde_json::Value>;

/// One kind, with its type erased.
#[derive(Clone, Copy)]
pub struct KindEntry {
    /// Its [`Kind::NAME`].
    pub name: &'static str,
    /// Its [`Kind::VERSION`].
    pub version: u32,
    /// Whether it is known by its version alone, and is spared the checks for ordinary mistakes.
    pub is_trusted: bool,
    /// Its [`Kind::CODECS`].
    pub codecs: &'static [Codec],
    /// Its [`Kind::SETTINGS`].
    pub settings: crate::Settings,
    /// Its [`Kind::KEEPS_TIME`].
    pub keeps_time: bool,
    /// Its [`Kind::RUNS_OTHER_CODE`].
    pub runs_other_code: bool,
    /// Parses and checks parameters, without starting the process.
    pub declare: fn(&Params, PortCounts) -> Result<Declaration>,
    /// Makes a process in its first state.
    pub instantiate: fn(&Params) -> Result<Box<dyn Process>>,
    /// The JSON Schema of its parameters, with their documentation.
    pub schema: fn(&mut SchemaGenerator) -> Schema,
}

impl KindEntry {
    /// A fingerprint of its code, unless it is trusted.
    pub fn code(&self) -> Option<u64> {
        (!self.is_trusted).then(|| *fingerprint::EXECUTABLE)
    }
}

/// A sample of some kinds' work, for kinds whose speed depends much on the processor. Each worker times it
/// as it starts, and is given work in proportion.
#[derive(Clone, Copy)]
pub struct Yardstick {
    /// The kinds that it stands for.
    pub kinds: &'static [&'static str],
    /// Which code it runs on this worker, if there is a choice.
    pub variant: &'static str,
    /// Sets up the sample, which should take a millisecond at most each time that it is called.
    pub prepare: fn() -> Box<dyn FnMut()>,
}

/// Makes a process's view from its parameters.
type MakeView = fn(&Params) -> Result<Box<dyn View>>;

/// Whether a stored process and a new one are the same, though their parameters are spelled differently.
type Likeness = fn(&Params, &Params) -> bool;

/// Refuses a mend, from the first parameters to the second, that the kind's state could not notice to be wrong for it.
type MendCheck = fn(&Params, &Params) -> Result<()>;

/// Works out the layout of a process's output of some name, where it declares none.
type LayoutFinder = fn(&Params, &str) -> Option<u32>;

/// Takes a process's parameters before a mend, and adds to those after it.
type Bequest = fn(&Params, &mut Params);

/// For a kind that uses a worker's programs or files, which only `kahn worker --allow-programs` has. A job runs only on workers that offer all that
/// its processes need. Each is a short text, such as a package with its version.
#[derive(Clone, Copy)]
pub struct Environment {
    /// The kind.
    pub kind: &'static str,
    /// What a process with these parameters needs.
    pub needs: fn(&Params) -> Vec<String>,
    /// What this machine has. A worker asks once, as it starts.
    pub offers: fn() -> Vec<String>,
}

impl Environment {
    /// For a kind that needs no more than leave to run.
    pub const fn plain(kind: &'static str) -> Self {
        Self { kind, needs: |_| Vec::new(), offers: Vec::new }
    }

    fn with_kind(&self, facts: Vec<String>) -> impl Iterator<Item = String> + use<> {
        facts.into_iter().chain([format!("--allow-programs for `{}`", self.kind)])
    }
}

/// The kinds that a build knows.
#[derive(Clone, Default)]
pub struct Registry {
    kinds: BTreeMap<&'static str, KindEntry>,
    environments: BTreeMap<&'static str, Environment>,
    likenesses: BTreeMap<&'static str, Likeness>,
    mend_checks: BTreeMap<&'static str, MendCheck>,
    layout_finders: BTreeMap<&'static str, LayoutFinder>,
    bequests: BTreeMap<&'static str, Bequest>,
    /// The names of the built-in kinds, once they are [marked](Registry::mark_built_in).
    built_in: Option<BTreeSet<&'static str>>,
    yardsticks: Vec<Yardstick>,
    views: BTreeMap<&'static str, MakeView>,
}

impl Registry {
    /// Adds a kind. It takes the place of a trusted one of its name, since a later kahn may have new built-in kinds.
    ///
    /// # Panics
    /// If another that is not trusted has its name.
    pub fn add<K: Kind>(&mut self) -> &mut Self {
        let entry = KindEntry {
            name: K::NAME,
            version: K::VERSION,
            is_trusted: false,
            codecs: K::CODECS,
            settings: K::SETTINGS,
            keeps_time: K::KEEPS_TIME,
            runs_other_code: K::RUNS_OTHER_CODE,
            declare: |params, connected| {
                let mut declaration = Declaration { connected, ..Declaration::default() };
                K::deserialize(params)?.declare(&mut declaration)?;
                ensure!(
                    !K::EDITS_IN_PLACE || declaration.port_counts() == PortCounts { inputs: 1, outputs: 1 },
                    "kind `{}` sets EDITS_IN_PLACE, so it must have one input and one output",
                    K::NAME
                );
                Ok(declaration)
            },
            instantiate: |params| Ok(Box::new(Instance::new(K::deserialize(params)?))),
            schema: K::json_schema,
        };
        self.add_entry(entry)
    }

    /// As [`Registry::add`], for a kind from another registry.
    pub fn add_entry(&mut self, entry: KindEntry) -> &mut Self {
        let other = self.kinds.insert(entry.name, entry);
        assert!(other.is_none_or(|other| other.is_trusted), "two kinds are called `{}`", entry.name);
        self.environments.remove(entry.name);
        self.likenesses.remove(entry.name);
        self.bequests.remove(entry.name);
        self.mend_checks.remove(entry.name);
        self.built_in.iter_mut().for_each(|names| _ = names.remove(entry.name));
        self
    }

    /// Vouches for the kinds added so far: they are tested, and [`Kind::VERSION`] is raised at every change
    /// that matters. Their jobs then run on any build that has those versions.
    pub fn trust_all(&mut self) -> &mut Self {
        self.kinds.values_mut().for_each(|kind| kind.is_trusted = true);
        self
    }

    /// Has the kinds that are added from now on count as a user's own, even if they are trusted.
    pub fn mark_built_in(&mut self) -> &mut Self {
        self.built_in = Some(self.kinds.keys().copied().collect());
        self
    }

    /// Whether a kind is a user's own, or runs a user's code.
    pub fn is_own(&self, kind: &str) -> bool {
        let is_later = self.built_in.as_ref().is_some_and(|names| !names.contains(kind));
        self.get(kind).is_some_and(|kind| !kind.is_trusted || kind.runs_other_code || is_later)
    }

    /// Takes out the other kinds that have an [`Environment`], for a worker that must not lend its machine to any job.
    pub fn retain_environments(&mut self, is_kept: impl Fn(&str) -> bool) {
        for (name, _) in self.environments.extract_if(.., |name, _| !is_kept(name)) {
            self.kinds.remove(name);
        }
    }

    /// Whether a kind has an [`Environment`].
    pub fn has_environment(&self, kind: &str) -> bool {
        self.environments.contains_key(kind)
    }

    /// Whether a sink of this kind may put its output elsewhere than in the store.
    pub fn may_write_outside(&self, kind: &str) -> bool {
        self.has_environment(kind) || self.is_own(kind)
    }

    /// Says how to tell that a process of a kind is unchanged, though its parameters are not equal.
    pub fn add_likeness(&mut self, kind: &'static str, likeness: Likeness) -> &mut Self {
        self.likenesses.insert(kind, likeness);
        self
    }

    /// Whether a process with the `new` parameters is the one that was stored with the `old`.
    pub fn is_alike(&self, kind: &str, old: &Params, new: &Params) -> bool {
        old == new || self.likenesses.get(kind).is_some_and(|is_alike| is_alike(old, new))
    }

    /// Says what a process of a kind must remember of its parameters when a mend changes them.
    pub fn add_bequest(&mut self, kind: &'static str, bequest: Bequest) -> &mut Self {
        self.bequests.insert(kind, bequest);
        self
    }

    /// Adds that to the `new` parameters of a process that keeps its state.
    pub fn bequeath(&self, kind: &str, old: &Params, new: &mut Params) {
        self.bequests.get(kind).into_iter().for_each(|bequest| bequest(old, new));
    }

    /// Says which mends a process of a kind cannot keep its state through.
    pub fn add_mend_check(&mut self, kind: &'static str, check: MendCheck) -> &mut Self {
        self.mend_checks.insert(kind, check);
        self
    }

    /// That a process may go on with the `new` parameters, in the state that the `old` have left.
    pub fn check_mend(&self, kind: &str, old: &Params, new: &Params) -> Result<()> {
        self.mend_checks.get(kind).filter(|_| old != new).map_or(Ok(()), |check| check(old, new))
    }

    /// Says how a mend learns a [layout](crate::OutputDeclaration::layout) that a stored process of a kind does not declare.
    pub fn add_layout_finder(&mut self, kind: &'static str, finder: LayoutFinder) -> &mut Self {
        self.layout_finders.insert(kind, finder);
        self
    }

    /// That layout, for the output of this name.
    pub fn find_layout(&self, kind: &str, params: &Params, output: &str) -> Option<u32> {
        self.layout_finders.get(kind)?(params, output)
    }

    /// Says what a kind needs of a worker.
    pub fn add_environment(&mut self, environment: Environment) -> &mut Self {
        self.environments.insert(environment.kind, environment);
        self
    }

    /// The fingerprints of the kinds that are not trusted, and 0 for all that the environments offer.
    pub fn code(&self) -> BTreeMap<String, u64> {
        let offers = self.environments.values().flat_map(|it| it.with_kind((it.offers)()));
        let kinds = self.iter().filter_map(|kind| Some((kind.name.to_owned(), kind.code()?)));
        offers.map(|offer| (offer, 0)).chain(kinds).collect()
    }

    /// What a worker's [`Registry::code`] must include, to run a process.
    pub fn code_for(&self, kind: &str, params: &Params) -> impl Iterator<Item = (String, u64)> {
        let needs = self.environments.get(kind).into_iter().flat_map(|it| it.with_kind((it.needs)(params)));
        let own = self.get(kind).and_then(|kind| Some((kind.name.to_owned(), kind.code()?)));
        needs.map(|need| (need, 0)).chain(own)
    }

    /// Adds a yardstick. Kinds that have none are taken to run as plain code does.
    pub fn add_yardstick(&mut self, yardstick: Yardstick) -> &mut Self {
        self.yardsticks.push(yardstick);
        self
    }

    /// Has the web page show the view of each process of this kind.
    pub fn add_view<K: Kind + View>(&mut self) -> &mut Self {
        self.views.insert(K::NAME, |params| Ok(Box::new(K::deserialize(params)?)));
        self
    }

    /// How to make the view of the kind with this name, if it has one.
    pub fn view(&self, kind: &str) -> Option<MakeView> {
        self.views.get(kind).copied()
    }

    /// Every yardstick.
    pub fn yardsticks(&self) -> &[Yardstick] {
        &self.yardsticks
    }

    /// The kind with this name.
    pub fn get(&self, name: &str) -> Option<&KindEntry> {
        self.kinds.get(name)
    }

    /// Every kind, in order of name.
    pub fn iter(&self) -> impl Iterator<Item = &KindEntry> {
        self.kinds.values()
    }
}
