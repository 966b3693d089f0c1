//! `kahn observe` builds a larger network than it once did, and must still resume, mend and repeat an earlier release's
//! night.

use std::collections::{BTreeMap, HashMap};

use kahn_network::{Network, ProcessSpec, stage_of};
use kahn_process::{Registry, earlier};

const LATER_STAGES: [&str; 3] = ["block_counter", BLOCK_FORK, "summed_*"];

/// It was put into a channel that was there before.
const BLOCK_FORK: &str = "block_fork";

const LATER_PARAMETERS: [&str; 2] = ["calibrates", "least_gap"];

/// It lies within the parameter `site`.
const LATER_OF_SITE: &str = "ut1_error";

/// It is now worked out otherwise from the same request.
const REWORKED_PARAMETER: &str = "least_blocks";

/// By name, the versions that a job was submitted with.
type Kinds = BTreeMap<String, u32>;

/// An observation without the stages that have been added since these kinds, if there are any.
fn without_later_stages(new: &Network, kinds: &Kinds) -> Option<Network> {
    let counts = new.processes.iter().any(|process| process.kind == "block_counter");
    let mut network = (counts && kinds.get("weight_mask") == Some(&1)).then(|| new.clone())?;
    let process = |port: &str| stage_of(port.split('.').next().unwrap_or(port));
    let is_later = |port: &str| LATER_STAGES.contains(&process(port).as_str());
    if let Some(forked) = new.channels.iter().find(|channel| process(&channel.to) == BLOCK_FORK) {
        let copies = network.channels.iter_mut().filter(|channel| process(&channel.from) == BLOCK_FORK);
        copies.for_each(|channel| channel.from.clone_from(&forked.from));
    }
    network.processes.retain(|process| !is_later(&process.name));
    network.channels.retain(|channel| !is_later(&channel.from) && !is_later(&channel.to));
    Some(network)
}

fn drop_later_parameters(process: &mut ProcessSpec) {
    process.params.retain(|key, _| !LATER_PARAMETERS.contains(&key.as_str()));
    if let Some(site) = process.params.get_mut("site").and_then(|site| site.as_object_mut()) {
        site.retain(|key, _| key != LATER_OF_SITE);
    }
}

/// The observation `new` in the form of a job's `old` one, if that is an earlier form. A process that has the same
/// request stays just as it is.
pub(crate) fn in_form_of(old: &Network, kinds: &Kinds, new: &Network) -> Option<Network> {
    let request = |process: &ProcessSpec| {
        let mut process = process.clone();
        drop_later_parameters(&mut process);
        process.params.remove(REWORKED_PARAMETER);
        process
    };
    let mut network = without_later_stages(new, kinds)?;
    let by_name = HashMap::<_, _>::from_iter(old.processes.iter().map(|process| (&process.name, process)));
    for process in &mut network.processes {
        if let Some(&own) = by_name.get(&process.name).filter(|own| request(own) == request(process)) {
            process.clone_from(own);
        }
    }
    Some(network)
}

/// Gives each process that is unchanged the very parameters that it was stored with.
pub(crate) fn spell_as(old: &Network, new: &mut Network, registry: &Registry) {
    let stored: HashMap<_, _> = old.processes.iter().map(|it| ((&it.name, &it.kind), &it.params)).collect();
    for process in &mut new.processes {
        if let Some(&params) = stored.get(&(&process.name, &process.kind))
            && *params != process.params
            && registry.is_alike(&process.kind, params, &process.params)
        {
            process.params = params.clone();
        }
    }
}

/// Whether `old` is the observation `new`, without what has been added to every observation since.
pub(crate) fn is_earlier_form(old: &Network, kinds: &Kinds, new: &Network) -> bool {
    in_form_of(old, kinds, new).is_some_and(|network| network.to_json() == old.to_json())
}

/// A network as it is run by a job that was submitted with these versions of its kinds.
pub fn as_run_with(network: &Network, kinds: &Kinds, registry: &Registry) -> Network {
    let mut network = match without_later_stages(network, kinds) {
        Some(mut network) => {
            network.processes.iter_mut().for_each(drop_later_parameters);
            network
        }
        None => network.clone(),
    };
    for process in &mut network.processes {
        let stand_in =
            kinds.get(&process.kind).and_then(|&own| earlier::stand_in(&process.kind, own, registry));
        if let Some(kind) = stand_in {
            process.kind = kind.name.into();
        }
    }
    network
}
