//! Mends of a stopped job, from checkpoints that are made by hand.

use std::collections::BTreeMap;

use kahn_network::{Graph, Network};
use kahn_process::engine::{Batch, Scope};
use kahn_process::prelude::*;
use kahn_process::{Registry, Role};
use kahn_protocol::checkpoint::{self, Piece, PortSnapshot, Snapshot, TokenSpan};
use kahn_protocol::ledger::{Change, Checkpoint, JobChange, JobOptions, RunChange, Submission};
use kahn_protocol::mend::Packer;
use serde_json::json;
use tempfile::TempDir;

use crate::Client;

/// Channels are `a>b`, or `a>b=7` with an initial token. A process's first letter tells its kind.
fn network(channels: &str) -> Network {
    let (mut processes, mut listed) = (BTreeMap::new(), vec![]);
    for channel in channels.split(' ') {
        let (ends, initial) = channel.split_once('=').unwrap_or((channel, ""));
        let (from, to) = ends.split_once('>').unwrap();
        listed.push(json!({"from": from, "to": to, "initial": Vec::from_iter(initial.parse::<u64>())}));
        for name in [from, to].map(|end| end.split('.').next().unwrap()) {
            let kinds = ["count", "fork", "live", "sink", "zip"];
            let kind = kinds.into_iter().find(|kind| kind[..1] == name[..1]).unwrap_or("add");
            processes.insert(name, json!({"kind": kind}));
        }
    }
    Network::from_json(&json!({"name": "job", "processes": processes, "channels": listed}).to_string())
        .unwrap()
}

/// As the binary has them: no sink is a user's own.
fn built_in() -> Registry {
    kahn_kinds::registry().trust_all().clone()
}

async fn submitted(network: &Network) -> Result<(TempDir, Client, Graph)> {
    let (directory, registry) = (tempfile::tempdir()?, built_in());
    let mut client = Client::open_or_create(directory.path().to_str().unwrap()).await?;
    let graph = network.resolve(&registry)?;
    client.submit(network, &graph, &registry, JobOptions::default()).await?;
    Ok((directory, client, graph))
}

/// Mends a job whose writers all stand at 100, as do its readers but for those of the channels in `read`. Returns the
/// indexes of the tokens that then wait in each channel.
async fn mend(old: &str, read: &[(&str, u64)], new: &str) -> Result<String> {
    let ((_directory, mut client, graph), registry) = (submitted(&network(old)).await?, built_in());
    let read =
        |channel| read.iter().find(|(name, _)| *name == graph.channel_name(channel)).map_or(100, |it| it.1);
    let port = |position| PortSnapshot { position, ..PortSnapshot::default() };
    let empty = Checkpoint { run: 0, number: 1, manifests: vec![], fed: vec![] };
    let mut packer = Packer::new(&client.job("job")?.submission.folder, &empty, 0);
    for (id, process) in (0..).zip(&graph.processes) {
        let inputs = process.inputs.iter().map(|&channel| port(read(channel))).collect();
        let outputs = vec![port(100); process.outputs.len() + usize::from(process.role == Role::Sink)];
        let state = (registry.get(&process.kind).unwrap().instantiate)(&process.params)?.save()?.into();
        let snapshot =
            Snapshot { ending: None, is_first: false, inputs, outputs, written: Default::default(), state };
        packer.add(id, None, &Piece::Snapshot(snapshot));
        for &channel in process.inputs.iter().filter(|&&channel| read(channel) < 100) {
            let (first, mut batch) = (read(channel), Batch::default());
            (first..100).for_each(|index| batch.push_bytes(&index.to_le_bytes()));
            let span = TokenSpan { channel, indexes: first..100, weight: 8 * batch.len(), shared: [].into() };
            packer.add(id, Some(span), &Piece::Tokens { channel, first, batch });
        }
    }
    let (object, checkpoint) = packer.finish(&empty);
    client.put(object).await?;
    let change = Change::Job("job".into(), JobChange::InRun(0, RunChange::Checkpoint(checkpoint)));
    client.commit(|_| Ok(Some(change.clone()))).await?;
    client.cancel("job").await?;

    client.mend(&network(new), &[], &registry).await?;
    let manifest = &client.job("job")?.checkpoint.as_ref().unwrap().manifests[0];
    let (entries, _) = checkpoint::decode_manifest(&client.read_extent(manifest).await?)?;
    let graph = network(new).resolve(&registry)?;
    let spans = entries.into_iter().filter_map(|entry| entry.tokens);
    Ok(Vec::from_iter(spans.map(|span| format!("{} {:?}", graph.channel_name(span.channel), span.indexes)))
        .join(", "))
}

async fn assert_refused(old: &str, read: &[(&str, u64)], new: &str, words: &str) {
    let why = mend(old, read, new).await.expect_err(new).to_string();
    assert!(why.contains(words), "{why}");
}

#[tokio::test]
async fn a_stage_goes_only_if_its_readers_are_just_where_it_is() -> Result<()> {
    assert_eq!(mend("c>a a>s", &[("c.0->a.0", 90)], "c>s").await?, "c.0->s.0 90..100");
    for new in ["c>a a>s", "c>s", "c>a a>d d>s"] {
        assert_refused("c>a a>b b>s", &[("b.0->s.0", 110)], new, "b.0->s.0 is ahead").await;
        assert_refused("c>a a>b b>s", &[("b.0->s.0", 90)], new, "tokens wait in the channel b.0->s.0").await;
    }
    assert_refused("c>a a>b b>s", &[("a.0->b.0", 110)], "c>s", "a.0->b.0 is ahead").await;
    assert_refused("c>a a>b b>s", &[("a.0->b.0", 90)], "c>s", "tokens wait in the channel a.0->b.0").await;
    Ok(())
}

#[tokio::test]
async fn stages_change_places_only_with_no_tokens_between_them() -> Result<()> {
    assert_eq!(mend("c>a a>b b>s", &[], "c>b b>a a>s").await?, "");
    assert_refused("c>a a>b b>s", &[("b.0->s.0", 90)], "c>b b>a a>s", "tokens wait").await;
    for new in ["c>b b>d d>e e>a a>s", "c>e e>a a>b b>d d>s"] {
        assert_eq!(mend("c>a a>b b>d d>e e>s", &[], new).await?, "");
        assert_refused(
            "c>a a>b b>d d>e e>s",
            &[("b.0->d.0", 90)],
            new,
            "tokens wait in the channel b.0->d.0",
        )
        .await;
    }
    Ok(())
}

#[tokio::test]
async fn a_tap_moves_only_over_empty_channels() -> Result<()> {
    let (early, late) = ("c>f1 f1.0>a a>b b>f2 f2.0>s1 f1.1>s2", "c>f1 f1.0>a a>b b>f2 f2.0>s1 f2.1>s2");
    for (old, new) in [(early, late), (late, early)] {
        assert_eq!(mend(old, &[("c.0->f1.0", 90)], new).await?, "c.0->f1.0 90..100");
        assert_refused(old, &[("a.0->b.0", 90)], new, "tokens wait in the channel a.0->b.0").await;
    }
    Ok(())
}

#[tokio::test]
async fn a_branch_that_stays_keeps_its_own_tokens() -> Result<()> {
    let (old, read) = ("c>f f.0>s1 f.1>s2", [("f.0->s1.0", 50), ("f.1->s2.0", 90)]);
    assert_eq!(mend(old, &read, "c>f f.0>s2").await?, "f.0->s2.0 90..100");
    assert_eq!(mend(old, &read, "c>f f.0>s2 f.1>s3").await?, "f.0->s2.0 90..100");
    assert_refused(old, &read[..1], "c>f f.0>a a>s2", "tokens wait in the channel f.0->s1.0").await;
    let read = [("c1.0->z.0", 50), ("c2.0->z.1", 90)];
    assert_eq!(mend("c1>z.0 c2>z.1 z>s", &read, "c2>z.0 z>s").await?, "c2.0->z.0 90..100");
    Ok(())
}

#[tokio::test]
async fn a_new_lane_overtakes_no_tokens() -> Result<()> {
    let (old, new) = ("c>f f.0>a a>z.0 z>s", "c>f f.0>a a>z.0 f.1>b b>z.1 z>s");
    assert_eq!(mend(old, &[("c.0->f.0", 90)], new).await?, "c.0->f.0 90..100");
    assert_refused(old, &[("a.0->z.0", 90)], new, "tokens wait in the channel a.0->z.0").await;
    Ok(())
}

#[tokio::test]
async fn initial_tokens_are_put_in_once() -> Result<()> {
    for (old, new) in
        [("c>s=7", "c>a a>s=7"), ("c>s=7", "c>a=7 a>s"), ("c>a a>s=7", "c>s=7"), ("c>a a>s=7", "c>b b>s=7")]
    {
        assert_eq!(mend(old, &[], new).await?, "", "{new}");
    }
    assert_eq!(mend("c>s", &[], "c>a a>s=7").await?, "a.0->s.0 100..101");
    for (old, new) in [
        ("c>s", "c>s=7"),
        ("c>s=7", "c>s=8"),
        ("c>s=7", "c>a a>s"),
        ("c>s", "c>a=7 a>s"),
        ("c>s=7", "c>a a>b=7 b>s"),
    ] {
        assert_refused(old, &[], new, "`initial`").await;
    }
    assert_refused("c>s=7", &[("c.0->s.0", 0)], "c>a a>s=7", "are unread").await;
    Ok(())
}

#[tokio::test]
async fn a_stop_keeps_the_acknowledged_input_whichever_side_of_a_mend_it_is_on() -> Result<()> {
    for is_first in [false, true] {
        let (_directory, mut client, _) = submitted(&network("l>s")).await?;
        let (journal, mut stopper) = (kahn_ingest::Journal::new(client.store().clone()), client.clone());
        journal.end(&client.job("job")?.submission.folder, &[("l".into(), 800)].into()).await?;
        if is_first {
            stopper.ask_to_stop("job").await?;
        }
        client.mend(&network("l>a a>s"), &[], &built_in()).await?;
        stopper.ask_to_stop("job").await?;
        let job = stopper.job("job")?;
        assert_eq!(job.stopping.as_ref().unwrap().fed, [(job.submission.live_sources[0].0, 800)].into());
    }
    Ok(())
}

#[tokio::test]
async fn another_lockstep_is_refused_unless_the_job_is_older_than_stops() -> Result<()> {
    for (lockstep, can_stop) in [(false, true), (true, true), (false, false)] {
        let (directory, registry, mut old) = (tempfile::tempdir()?, built_in(), network("l>s"));
        let mut client = Client::open_or_create(directory.path().to_str().unwrap()).await?;
        old.lockstep = lockstep;
        let (json, graph) = (old.to_json(), old.resolve(&registry)?);
        let submission = Submission::new("jobs/job-0".into(), &old, json.as_ref(), &graph, &registry);
        client.put((submission.network.object.clone(), json.into())).await?;
        let change =
            Change::Submit("job".into(), Submission { can_stop, ..submission }, JobOptions::default());
        client.commit(|_| Ok(Some(change.clone()))).await?;

        let (mut same, mut mended) = (network("l>s"), network("l>a a>s"));
        (same.lockstep, mended.lockstep) = (!lockstep, !lockstep);
        let submitted = client.submit(&same, &graph, &registry, JobOptions::default()).await.map(drop);
        for outcome in [submitted, client.mend(&mended, &[], &registry).await] {
            let why = outcome.err().map(|why| why.to_string());
            assert_eq!(
                why.map(|why| why.contains(&format!("`lockstep = {lockstep}`"))),
                can_stop.then_some(true)
            );
        }
        assert_eq!(client.job("job")?.submission.lockstep, lockstep);
    }
    Ok(())
}

/// Has two inputs and two outputs, which another build numbers the other way round.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Pair<const LEFT: usize> {}

impl<const LEFT: usize> Kind for Pair<LEFT> {
    const NAME: &str = "pair";
    type State = ();
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        for number in 0..2 {
            let name = if number == LEFT { "left" } else { "right" };
            declare.input(In::<u64>::new(number, name));
            declare.output(Out::<u64>::new(number, name), Size::Exactly(8));
        }
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<()> {
        reads.end()
    }

    fn fire(&mut self, (): &mut (), (): (), _: &mut Writes) -> Result<()> {
        Ok(())
    }
}

fn two_pairs(tokens: u64) -> Network {
    let channels = [("c1", "p1.left"), ("c2", "p1.right"), ("p1.left", "p2.left"), ("p1.right", "p2.right")];
    let channels = channels.into_iter().chain([("p2.left", "s1"), ("p2.right", "s2")]);
    let channels = Vec::from_iter(channels.map(|(from, to)| json!({"from": from, "to": to})));
    let processes = json!({
        "c1": {"kind": "count", "tokens": tokens}, "c2": {"kind": "count"}, "p1": {"kind": "pair"},
        "p2": {"kind": "pair"}, "s1": {"kind": "sink"}, "s2": {"kind": "sink"},
    });
    Network::from_json(&json!({"name": "job", "processes": processes, "channels": channels}).to_string())
        .unwrap()
}

fn build_with_pair<const LEFT: usize>() -> Registry {
    let mut registry = kahn_kinds::registry();
    registry.add::<Pair<LEFT>>();
    registry
}

#[tokio::test]
async fn a_new_build_may_not_swap_named_ports() -> Result<()> {
    let (old, new) = (build_with_pair::<0>(), build_with_pair::<1>());
    let directory = tempfile::tempdir()?;
    let mut client = Client::open_or_create(directory.path().to_str().unwrap()).await?;
    client.submit(&two_pairs(1), &two_pairs(1).resolve(&old)?, &old, JobOptions::default()).await?;
    let why = client.mend(&two_pairs(2), &[], &new).await.expect_err("the ports are crossed").to_string();
    assert!(why.contains("`p1`: its input 0 is now port 1"), "{why}");
    client.mend(&two_pairs(2), &[], &old).await
}

/// The first release stored neither a graph nor fingerprints.
#[tokio::test]
async fn a_new_build_may_not_swap_named_ports_in_a_job_of_the_first_release() {
    let (old, network, directory) = (build_with_pair::<0>(), two_pairs(1), tempfile::tempdir().unwrap());
    let mut client = Client::open_or_create(directory.path().to_str().unwrap()).await.unwrap();
    let (json, graph) = (network.to_json(), network.resolve(&old).unwrap());
    let mut submission = Submission::new("jobs/job-0".into(), &network, json.as_ref(), &graph, &old);
    submission.code.clear();
    client.put((submission.network.object.clone(), json.into())).await.unwrap();
    let change = Change::Submit("job".into(), submission, JobOptions::default());
    client.commit(|_| Ok(Some(change.clone()))).await.unwrap();
    let why =
        client.mend(&two_pairs(2), &[], &build_with_pair::<1>()).await.expect_err("the ports are crossed");
    assert!(why.to_string().contains("--accept-new-build"), "{why}");
    client.submit_with_new_build(&network, &graph, &old, JobOptions::default()).await.unwrap();
    client.mend(&two_pairs(2), &[], &old).await.unwrap();
}

/// A sink to which run 5 has written more than any checkpoint has.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Ahead {}

impl Kind for Ahead {
    const NAME: &str = "ahead";
    type State = ();
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(In::<u64>::new(0, "in"));
        declare.sink(Size::AtMost(1));
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<()> {
        reads.end()
    }

    fn fire(&mut self, (): &mut (), (): (), _: &mut Writes) -> Result<()> {
        Ok(())
    }

    fn has_gone_beyond(&self, (): &(), _: &str) -> Option<bool> {
        Some(Scope::current().run().number >= 5)
    }
}

#[tokio::test]
async fn a_mend_asks_about_a_run_whose_start_never_reached_the_log() -> Result<()> {
    let (mut registry, directory) = (kahn_kinds::registry(), tempfile::tempdir()?);
    registry.add::<Ahead>();
    let [old, new] = [1, 2].map(|step| {
        let processes = json!({"c": {"kind": "count", "step": step}, "out": {"kind": "ahead"}});
        let network =
            json!({"name": "job", "processes": processes, "channels": [{"from": "c", "to": "out"}]});
        Network::from_json(&network.to_string()).unwrap()
    });
    let mut client = Client::open_or_create(directory.path().to_str().unwrap()).await?;
    client.submit(&old, &old.resolve(&registry)?, &registry, JobOptions::default()).await?;
    client.commit(|_| Ok(Some(Change::Job("job".into(), JobChange::Begin(5))))).await?;
    client.cancel("job").await?;
    client.submit(&old, &old.resolve(&registry)?, &registry, JobOptions::default()).await?;
    let why = client.mend(&new, &[], &registry).await.expect_err("the sink is ahead").to_string();
    assert!(why.contains("`out` has saved more since"), "{why}");
    Ok(())
}

#[tokio::test]
async fn a_sink_that_an_earlier_release_removed_is_told_from_an_empty_one() -> Result<()> {
    let (_directory, mut client, graph) = submitted(&network("c1>s1 c2>s2")).await?;
    assert!(client.job("job")?.sinks_removed_unrecorded().is_empty());
    client.mend(&network("c1>s1"), &[], &built_in()).await?;
    let mut job = client.job("job")?.clone();
    assert!(job.sinks_removed_unrecorded().is_empty());
    job.sinks.values_mut().for_each(|sink| sink.is_removed = false);
    assert!(job.sinks_removed_unrecorded().into_iter().eq(graph.find("s2")));
    Ok(())
}
