//! Exports that free, beside restores, interruptions and other exports.

use std::path::Path;

use super::*;
use crate::{Durability, SinkFiles};

async fn free(client: &mut Client, directory: &Path) -> Result<u64> {
    let selection = Selection::all(client.job(JOB)?);
    Ok(client.export_and_free(JOB, selection, directory, &[].into()).await?.exported)
}

fn held(directory: &TempDir) -> String {
    fs::read_to_string(directory.path().join("out_0.bin")).unwrap()
}

/// Leaves the label as it was before it had checksums.
fn age_label(directory: &TempDir) -> Result<()> {
    let path = directory.path().join("kahn-export.json");
    let mut label: serde_json::Map<_, _> = serde_json::from_slice(&fs::read(&path)?)?;
    label.retain(|key, _| key == "job" || key == "first_bytes");
    Ok(fs::write(path, serde_json::to_vec(&label)?)?)
}

#[tokio::test]
async fn a_restored_store_adds_to_an_archive_only_what_follows_it() -> Result<()> {
    for (is_old, again, whole) in
        [(false, "two ", true), (true, "two ", true), (false, "TWO ", false), (true, "TWO ", false)]
    {
        let ((store, mut client), archive, backup) = (with_job(1).await?, TempDir::new()?, TempDir::new()?);
        save(&mut client, &["one "]).await?;
        free(&mut client, archive.path()).await?;
        assert!(
            std::process::Command::new("cp")
                .arg("-aT")
                .args([store.path(), backup.path()])
                .status()?
                .success()
        );
        save(&mut client, &["two "]).await?;
        free(&mut client, archive.path()).await?;
        if is_old {
            age_label(&archive)?;
        }

        let mut restored = open(&backup).await?;
        assert!(free(&mut restored, archive.path()).await.unwrap_err().is::<BadInput>());
        assert_eq!(held(&archive), "one two ");
        save(&mut restored, &[&format!("{again}three")]).await?;
        assert_eq!(free(&mut restored, archive.path()).await.ok(), whole.then_some(5));
        assert_eq!(held(&archive), if whole { "one two three" } else { "one two " });
        assert_eq!(restored.job(JOB)?.freed.values().sum::<u64>(), if whole { 13 } else { 4 });
    }
    Ok(())
}

#[tokio::test]
async fn what_a_power_cut_left_unsynced_is_written_again() -> Result<()> {
    let ((_store, mut client), archive) = (with_job(1).await?, TempDir::new()?);
    save(&mut client, &["one "]).await?;
    free(&mut client, archive.path()).await?;
    save(&mut client, &["two three"]).await?;
    fs::write(archive.path().join("out_0.bin"), "one t\0\0\0")?;
    free(&mut client, archive.path()).await?;
    assert_eq!(held(&archive), "one two three");
    Ok(())
}

#[tokio::test]
async fn an_export_that_began_earlier_does_not_replace_an_archive() -> Result<()> {
    let ((_store, mut client), archive) = (with_job(1).await?, TempDir::new()?);
    let plain = SinkFiles::create(archive.path(), [(0, "out_0")])?;
    save(&mut client, &["only copy"]).await?;
    free(&mut client, archive.path()).await?;
    assert!(plain.finish(Durability::Scratch).unwrap_err().is::<BadInput>());
    assert_eq!(held(&archive), "only copy");
    Ok(())
}

#[tokio::test]
async fn a_restore_in_the_middle_of_a_run_makes_no_saved_object_a_stray() -> Result<()> {
    let (_store, mut client) = with_job(1).await?;
    let object = "jobs/job/output/0-0/1-5";
    let saved = SavedObject { object: object.into(), start: 0, segments: vec![], copies: Default::default() };
    commit(&mut client, JobChange::InRun(0, RunChange::Save(saved))).await?;
    client.commit(|_| Ok(Some(Change::Restore(1000)))).await?;
    save(&mut client, &["another worker's"]).await?;
    assert!(!client.job(JOB)?.strays.values().any(|strays| strays.includes(object)));
    Ok(())
}

#[tokio::test]
async fn a_tail_stays_for_its_readers_and_an_export_that_it_overtakes_begins_again() -> Result<()> {
    let (store, files) = (TempDir::new()?, TempDir::new()?);
    let (mut client, mut registry) = (open(&store).await?, kahn_kinds::registry());
    registry.trust_all();
    let network = Network::from_json(
        r#"{"name": "job", "channels": [{"from": "in", "to": "out_0"}],
            "processes": {"in": {"kind": "count"}, "out_0": {"kind": "tail", "bytes": 3}}}"#,
    )?;
    client.submit(&network, &network.resolve(&registry)?, &registry, JobOptions::default()).await?;
    let first = save(&mut client, &["one"]).await?;
    let early = client.job(JOB)?.clone();
    save(&mut client, &["two"]).await?;
    let sink = client.job(JOB)?.sinks.values().next().unwrap();
    let gone_at = sink.tail.as_ref().unwrap().objects[1].0 + FOLLOWING_SECONDS;
    assert_eq!([sink.deletable(gone_at - 1e-5), sink.deletable(gone_at + 1e-5)], [0, 3]);

    client.store().delete(&first).await?;
    client.export(&early, &Selection::all(&early), files.path()).await?;
    assert_eq!(held(&files), "two");
    Ok(())
}

#[tokio::test]
async fn an_earlier_runs_checkpoint_settles_no_output_of_the_next() -> Result<()> {
    let (_store, mut client) = with_job(1).await?;
    commit(&mut client, JobChange::Begin(2)).await?;
    for (run, number) in [(1, 7), (2, 1)] {
        let checkpoint = Checkpoint { run, number, manifests: vec![], fed: vec![] };
        commit(&mut client, JobChange::InRun(2, RunChange::Checkpoint(checkpoint))).await?;
    }
    let job = client.job(JOB)?;
    assert!(!job.is_settled(&output_object(&output_folder(&job.submission.folder, 2, 0), 1, 5)));
    Ok(())
}

#[tokio::test]
async fn a_shared_object_stays_while_a_part_of_it_may_yet_be_committed() -> Result<()> {
    let (_store, mut client) = with_job(2).await?;
    commit(&mut client, JobChange::Begin(1)).await?;
    for number in 1..4 {
        let checkpoint = Checkpoint { run: 1, number, manifests: vec![], fed: vec![] };
        commit(&mut client, JobChange::InRun(1, RunChange::Checkpoint(checkpoint))).await?;
    }
    let job = client.job(JOB)?.clone();
    // A spare begins in the run's first folder, however many checkpoints there have been.
    let object = output_object(&output_folder(&job.submission.folder, 1, 0), 2, 0);
    client.store().put(&object, vec!["leftright".into()]).await?;
    for (&sink, (start, part)) in job.sinks.keys().zip([(0, "left"), (4, "right")]) {
        assert!(client.store().list("jobs").await?.contains(&object), "`{part}` is gone");
        let (from, mut to) = <(SinkPosition, SinkPosition)>::default();
        to.advance(part.as_bytes());
        let segments = vec![Segment { sink, from, to }];
        let saved = SavedObject { object: object.clone(), start, segments, copies: Copies::default() };
        commit(&mut client, JobChange::InRun(1, RunChange::Save(saved))).await?;
        client.free_below(JOB, [(sink, to.bytes)].into()).await?;
    }
    assert!(!client.store().list("jobs").await?.contains(&object));
    Ok(())
}

#[tokio::test]
async fn freeing_stops_at_damage_and_skips_nothing_else() -> Result<()> {
    let ((store, mut client), archive, fresh) = (with_job(1).await?, TempDir::new()?, TempDir::new()?);
    for text in ["one ", "lost", "gone", "four"] {
        save(&mut client, &[text]).await?;
    }
    for name in client.store().list("jobs").await? {
        let path = store.path().join("objects").join(name);
        if matches!(&fs::read(&path)?[..], b"lost" | b"gone") {
            fs::write(path, "????")?;
        }
    }
    let mut free_from = async |start, directory: &TempDir| {
        let selection = Selection { bytes: start..u64::MAX, ..Selection::all(client.job(JOB).unwrap()) };
        let error = client.export_and_free(JOB, selection, directory.path(), &[].into()).await.err();
        let job = client.job(JOB).unwrap();
        (error.map(|error| error.is::<BadInput>()), job.freed.values().sum::<u64>())
    };
    assert_eq!(free_from(8, &fresh).await, (Some(true), 0));
    assert_eq!(free_from(0, &archive).await, (Some(false), 4));
    assert_eq!(free_from(0, &archive).await, (Some(false), 4));
    assert_eq!(free_from(13, &fresh).await, (Some(true), 4));
    assert_eq!(free_from(8, &fresh).await, (Some(false), 8));
    assert_eq!(free_from(12, &fresh).await, (None, 16));
    assert_eq!([held(&archive), held(&fresh)], ["one ", "four"]);
    Ok(())
}

#[tokio::test]
async fn a_later_export_frees_up_to_a_lost_chapter_so_that_it_can_be_skipped() -> Result<()> {
    let ((directory, mut client), archive) = (with_job(1).await?, TempDir::new()?);
    let mut chapters = vec![];
    for part in ["a", "b", "c", "d"] {
        save(&mut client, &[part]).await?;
        close_chapter(&mut client).await?;
        chapters.extend(client.job(JOB)?.recent.previous.clone());
        if part == "a" {
            let all = Selection::all(client.job(JOB)?);
            client.export_and_free(JOB, all, archive.path(), &[].into()).await?;
        }
    }
    fs::write(directory.path().join("objects").join(&chapters[2].object), "damaged")?;
    let all = Selection::all(client.job(JOB)?);
    let error = client.export_and_free(JOB, all.clone(), archive.path(), &[].into()).await.err();
    assert!(error.is_some_and(|it| format!("{it:#}").contains("from byte 2; try `--offset 3`")));
    let (rest, fresh) = (Selection { bytes: 3..u64::MAX, ..all }, TempDir::new()?);
    client.export_and_free(JOB, rest, fresh.path(), &[].into()).await?;
    assert_eq!(fs::read_to_string(archive.path().join("out_0.bin"))?, "ab");
    assert_eq!(fs::read_to_string(fresh.path().join("out_0.bin"))?, "d");
    Ok(())
}

#[tokio::test]
async fn an_export_replaces_no_file_that_may_have_freed_bytes() -> Result<()> {
    let ((_store, mut client), first, second) = (with_job(1).await?, TempDir::new()?, TempDir::new()?);
    let export = async |client: &Client, directory: &TempDir| {
        let job = client.job(JOB)?;
        client.export(job, &Selection::all(job).kept(job), directory.path()).await
    };
    save(&mut client, &["one "]).await?;
    export(&client, &first).await?;
    let sink = *client.job(JOB)?.sinks.keys().next().unwrap();
    client.free_below(JOB, [(sink, 4)].into()).await?;
    for part in ["two", " three"] {
        save(&mut client, &[part]).await?;
        assert!(export(&client, &first).await.unwrap_err().is::<BadInput>());
        export(&client, &second).await?;
    }
    assert_eq!([held(&first), held(&second)], ["one ", "two three"]);
    Ok(())
}
