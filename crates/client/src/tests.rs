//! The client against a directory store, with the test in the leader's place.

mod adoptions;
mod archives;

use std::fs;

use anyhow::Result;
use kahn_kinds::{Count, Sink};
use kahn_network::{Network, ProcessId};
use kahn_protocol::ledger::*;
use kahn_protocol::plan::Contact;
use tempfile::TempDir;

use crate::{BadInput, Client, Cursor, Selection};

const JOB: &str = "job";

async fn open(directory: &TempDir) -> Result<Client> {
    Client::open_or_create(directory.path().to_str().unwrap()).await
}

async fn submit(client: &mut Client, sinks: usize, start: u64) -> Result<Job> {
    let (mut network, registry) = (Network::new(JOB), kahn_kinds::registry());
    for number in 0..sinks {
        let source = network.add(format!("source_{number}"), Count { start, ..Count::default() });
        let sink = network.add(format!("out_{number}"), Sink {});
        network.connect(source.output(Count::OUT), sink.input(Sink::IN));
    }
    client.submit(&network, &network.resolve(&registry)?, &registry, JobOptions::default()).await.cloned()
}

async fn with_job(sinks: usize) -> Result<(TempDir, Client)> {
    let directory = tempfile::tempdir()?;
    let mut client = open(&directory).await?;
    submit(&mut client, sinks, 0).await?;
    Ok((directory, client))
}

async fn commit(leader: &mut Client, change: JobChange) -> Result<()> {
    leader.commit(|_| Ok(Some(Change::Job(JOB.into(), change.clone())))).await
}

/// Saves one object, with a segment for each of the first sinks, and returns its name.
async fn save(leader: &mut Client, parts: &[&str]) -> Result<String> {
    save_with(leader, parts, |_| Copies::default()).await
}

async fn save_with(
    leader: &mut Client,
    parts: &[&str],
    copy: impl Fn(&[Segment]) -> Copies,
) -> Result<String> {
    let job = leader.job(JOB)?;
    let object = format!("{}/output/{}", job.submission.folder, leader.ledger().index);
    let segments = job.sinks.iter().zip(parts).map(|((&sink, saved), part)| {
        let mut to = saved.position;
        to.advance(part.as_bytes());
        Segment { sink, from: saved.position, to }
    });
    let segments = Vec::from_iter(segments);
    let saved = SavedObject { object: object.clone(), start: 0, copies: copy(&segments), segments };
    leader.store().put(&object, vec![parts.concat().into()]).await?;
    commit(leader, JobChange::InRun(0, RunChange::Save(saved))).await.map(|()| object)
}

/// Moves the job's history to the store, and trims the log.
async fn close_chapter(leader: &mut Client) -> Result<()> {
    let job = leader.job(JOB)?;
    let (object, bytes) =
        (format!("{}/chapter/{}", job.submission.folder, leader.ledger().index), encode(&job.recent));
    let Chapter { first_output, first_event, ref outputs, ref events, .. } = job.recent;
    let (extent, outputs, events) = (Extent::whole(object.clone(), &bytes), outputs.len(), events.len());
    leader.store().put(&object, vec![bytes]).await?;
    commit(leader, JobChange::CloseChapter { extent, first_output, first_event, outputs, events }).await?;
    Ok(leader.store().log().compact(leader.ledger().index, encode(leader.ledger())).await?)
}

fn gather(text: &mut String) -> impl FnMut(ProcessId, &[u8]) -> Result<()> {
    |_, bytes| {
        text.push_str(str::from_utf8(bytes)?);
        Ok(())
    }
}

#[tokio::test]
async fn racing_submitters_share_one_job_and_leave_one_network() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (mut left, mut right) = (open(&directory).await?, open(&directory).await?);
    let (one, other) = tokio::try_join!(submit(&mut left, 1, 0), submit(&mut right, 1, 0))?;
    assert_eq!(one.submission.folder, other.submission.folder);
    assert_eq!(
        left.store().list("jobs").await?,
        [one.submission.graph.unwrap().extent.object, one.submission.network.object]
    );
    Ok(())
}

#[tokio::test]
async fn a_name_is_free_for_another_network_once_its_job_is_removed() -> Result<()> {
    let (_directory, mut client) = with_job(1).await?;
    let error = submit(&mut client, 1, 7).await.unwrap_err();
    assert!(
        error.is::<BadInput>() && error.to_string().contains("process `source_0` has changed"),
        "{error}"
    );
    assert!(client.remove(JOB).await.unwrap_err().is::<BadInput>());
    client.cancel(JOB).await?;
    assert_eq!(submit(&mut client, 1, 0).await?.state, JobState::Waiting);
    client.cancel(JOB).await?;
    client.remove(JOB).await?;
    assert!(client.store().list("jobs").await?.is_empty());
    submit(&mut client, 1, 7).await.map(drop)
}

#[tokio::test]
async fn every_range_is_read_across_chapters() -> Result<()> {
    let (_directory, mut client) = with_job(2).await?;
    for part in ["abc", "d", "efgh"] {
        close_chapter(&mut client).await?;
        save(&mut client, &["other", part]).await?;
    }
    let job = client.job(JOB)?;
    for (start, end) in (0..10).flat_map(|end| (0..=end).map(move |start| (start, end))) {
        let (selection, mut text) =
            (Selection { bytes: start..end, ..Selection::named(job, &["out_1"])? }, String::new());
        client.read_output(job, &selection, &mut Cursor::default(), gather(&mut text)).await?;
        assert_eq!(text, "abcdefgh"[start.min(8) as usize..end.min(8) as usize]);
    }
    Ok(())
}

#[tokio::test]
async fn short_segments_are_read_without_their_objects() -> Result<()> {
    let ((_directory, mut client), long) = (with_job(2).await?, "x".repeat(61));
    save(&mut client, &[&long, "old"]).await?;
    for part in ["abc", &long, "d"] {
        close_chapter(&mut client).await?;
        let parts = [&long, part];
        let object =
            save_with(&mut client, &parts, |all| Copies::of(all, |place| parts[place].into())).await?;
        if part != long {
            client.store().delete(&object).await?;
        }
    }
    let (job, whole) = (client.job(JOB)?, format!("oldabc{long}d"));
    for start in 0..whole.len() {
        let (selection, mut text) = (
            Selection { bytes: start as u64..u64::MAX, ..Selection::named(job, &["out_1"])? },
            String::new(),
        );
        client.read_output(job, &selection, &mut Cursor::default(), gather(&mut text)).await?;
        assert_eq!(text, whole[start..]);
    }
    let error = client.read_output(job, &Selection::all(job), &mut Cursor::default(), |_, _| Ok(())).await;
    let error = format!("{:#}", error.unwrap_err());
    assert!(error.contains("`out_0`") && !error.contains("`out_1`"), "{error}");
    Ok(())
}

#[tokio::test]
async fn a_long_history_is_read_whole_and_its_end_needs_only_the_last_chapters() -> Result<()> {
    let (_directory, mut client) = with_job(1).await?;
    let (numbers, mut first_chapter) = ((100..200).map(|number| number.to_string()), None);
    for number in numbers.clone() {
        save(&mut client, &[&number]).await?;
        close_chapter(&mut client).await?;
        first_chapter = first_chapter.or(client.job(JOB)?.recent.previous.clone());
    }
    let job = client.job(JOB)?;
    let read_from = async |offset| {
        let (selection, mut text) =
            (Selection { bytes: offset..u64::MAX, ..Selection::all(job) }, String::new());
        client.read_output(job, &selection, &mut Cursor::default(), gather(&mut text)).await.map(|()| text)
    };
    assert_eq!(read_from(0).await?, numbers.collect::<String>());
    client.store().delete(&first_chapter.unwrap().object).await?;
    assert_eq!(read_from(293).await?, "7198199");
    assert!(read_from(0).await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_follower_gets_each_byte_once_though_the_log_is_trimmed() -> Result<()> {
    let (directory, mut leader) = with_job(1).await?;
    let (mut follower, mut text) = (open(&directory).await?, String::new());
    let selection = Selection::all(follower.job(JOB)?);
    let lead = async {
        for number in 0..60 {
            save(&mut leader, &[&format!("{number} ")]).await?;
            if number % 3 == 0 {
                close_chapter(&mut leader).await?;
            }
        }
        leader.cancel(JOB).await
    };
    tokio::try_join!(lead, follower.follow_output(JOB, &selection, gather(&mut text)))?;
    assert_eq!(text, (0..60).map(|number| format!("{number} ")).collect::<String>());
    Ok(())
}

#[tokio::test]
async fn a_damaged_object_is_named_and_never_read_as_data() -> Result<()> {
    let (directory, mut client) = with_job(1).await?;
    save(&mut client, &["good"]).await?;
    let object = save(&mut client, &["fine"]).await?;
    let (path, job) = (directory.path().join("objects").join(&object), client.job(JOB)?);
    for damage in [Some("fire"), Some("fin"), None] {
        damage.map_or_else(|| fs::remove_file(&path), |text| fs::write(&path, text))?;
        let mut text = String::new();
        let read =
            client.read_output(job, &Selection::all(job), &mut Cursor::default(), gather(&mut text)).await;
        assert!(read.unwrap_err().to_string().contains(&object));
        assert_eq!(text, "good");
        assert!(client.export(job, &Selection::all(job), &directory.path().join("out")).await.is_err());
        assert!(!directory.path().join("out/out_0.bin").exists());
    }
    Ok(())
}

#[tokio::test]
async fn the_start_of_a_sink_needs_few_chapters_whenever_it_began() -> Result<()> {
    let ((directory, mut client), mut chapters) = (with_job(2).await?, vec![]);
    for number in 0..200 {
        save(&mut client, &["early", "late"][..1 + usize::from(number >= 100)]).await?;
        close_chapter(&mut client).await?;
        chapters.extend(client.job(JOB)?.recent.previous.clone());
    }
    // Opening a pipe that nobody writes would hang, so these must not even be tried.
    for unneeded in [50, 150] {
        let path = directory.path().join("objects").join(&chapters[unneeded].object);
        fs::remove_file(&path)?;
        assert!(std::process::Command::new("mkfifo").arg(path).status()?.success());
    }
    let job = client.job(JOB)?;
    for (sink, expected) in job.sinks.keys().zip(["earlyear", "latelate"]) {
        let (selection, mut text) =
            (Selection { sinks: [*sink].into(), bytes: 0..8, ..Selection::all(job) }, String::new());
        client.read_output(job, &selection, &mut Cursor::default(), gather(&mut text)).await?;
        assert_eq!(text, expected);
    }
    Ok(())
}

#[tokio::test]
async fn a_damaged_chapter_costs_only_its_own_bytes() -> Result<()> {
    let (directory, mut client) = with_job(1).await?;
    let mut chapters = vec![];
    for part in ["a", "b", "c", "d", "e"] {
        save(&mut client, &[part]).await?;
        close_chapter(&mut client).await?;
        chapters.extend(client.job(JOB)?.recent.previous.clone());
    }
    let job = client.job(JOB)?;
    for (lost, chapter) in chapters.iter().enumerate() {
        let path = directory.path().join("objects").join(&chapter.object);
        let sound = fs::read(&path)?;
        fs::write(&path, vec![0; sound.len()])?;
        for (start, end) in (1..=5).flat_map(|end| (0..end).map(move |start| (start, end))) {
            let (selection, mut text) =
                (Selection { bytes: start as u64..end as u64, ..Selection::all(job) }, String::new());
            let read = client.read_output(job, &selection, &mut Cursor::default(), gather(&mut text)).await;
            let is_hit = (start..end).contains(&lost);
            assert_eq!(text, "abcde"[start..if is_hit { lost } else { end }]);
            assert_eq!(read.is_err_and(|error| error.to_string().contains(&chapter.object)), is_hit);
        }
        fs::write(&path, sound)?;
    }
    Ok(())
}

#[tokio::test]
async fn an_export_gives_every_sink_but_the_damaged_one() -> Result<()> {
    let (directory, mut client) = with_job(2).await?;
    let object = save(&mut client, &["left", "right"]).await?;
    save(&mut client, &["!", "!"]).await?;
    fs::write(directory.path().join("objects").join(&object), "leptright")?;
    let (job, out) = (client.job(JOB)?, directory.path().join("out"));
    let error = format!("{:#}", client.export(job, &Selection::all(job), &out).await.unwrap_err());
    assert!(error.contains("sink `out_0` cannot be read from byte 0; try `--offset 4`"), "{error}");
    assert_eq!(fs::read_to_string(out.join("out_1.bin"))?, "right!");
    assert_eq!(fs::read_dir(&out)?.count(), 1);
    Ok(())
}

#[tokio::test]
async fn export_writes_a_file_for_each_of_many_sinks() -> Result<()> {
    let (directory, mut client) = with_job(1500).await?;
    let parts: Vec<_> = (0..1499)
        .map(|number| number.to_string().repeat(if number % 500 == 0 { 20_000 } else { 1 }))
        .collect();
    for _ in 0..2 {
        save(&mut client, &parts.iter().map(String::as_str).collect::<Vec<_>>()).await?;
    }
    let (job, out) = (client.job(JOB)?, directory.path().join("out"));
    client.export(job, &Selection::named(job, &["out_*"])?, &out).await?;
    assert_eq!(fs::read_dir(&out)?.count(), 1500);
    for (number, part) in parts.iter().chain([&String::new()]).enumerate() {
        assert_eq!(fs::read_to_string(out.join(format!("out_{number}.bin")))?, part.repeat(2));
    }
    Ok(())
}

/// The status of a job that ran under a leader, once others have taken over. Each wrote only so many seconds ago.
async fn status_after_leaders(ages: &[f64]) -> Result<(JobState, Option<String>)> {
    let (directory, mut client) = with_job(1).await?;
    let leader = Contact { id: 1, address: "127.0.0.1:1".parse()? };
    let running = RunChange::Running { workers: vec![leader], origin: 0.0, memory: 0 };
    let mut running = Some(Change::Job(JOB.into(), JobChange::InRun(0, running)));
    for age in ages {
        let changes = [Change::Lead(leader)].into_iter().chain(running.take()).collect();
        let record = Record { author: 1, time: crate::client::unix_time() - age, changes };
        client.store().log().append(client.ledger().index + 1, encode(&record)).await?;
        // A client that has just seen a beat arrive believes that, whatever its date.
        client = open(&directory).await?;
    }
    let status = client.status(JOB)?;
    Ok((status.state, status.cause.map(String::from)))
}

#[tokio::test]
async fn a_running_job_whose_leader_is_silent_is_paused() -> Result<()> {
    assert_eq!(status_after_leaders(&[0.0]).await?, (JobState::Running, None));
    assert_eq!(status_after_leaders(&[0.0, 60.0]).await?, (JobState::Paused, Some("no worker is up".into())));
    Ok(())
}

#[tokio::test]
async fn new_leaders_hide_no_outage() -> Result<()> {
    assert_eq!(status_after_leaders(&[3.0, 0.0]).await?, (JobState::Running, None));
    for ages in [&[60.0, 0.0][..], &[18.0, 12.0, 6.0, 0.0]] {
        let (state, cause) = status_after_leaders(ages).await?;
        assert!(state == JobState::Paused && cause.is_some_and(|it| it.contains("no leader")), "{ages:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_removal_that_was_interrupted_is_finished_by_the_next() -> Result<()> {
    let (directory, mut client) = with_job(1).await?;
    save(&mut client, &["saved"]).await?;
    client.cancel(JOB).await?;
    client.commit(|_| Ok(Some(Change::Remove(JOB.into())))).await?;
    assert!(!client.store().list("jobs").await?.is_empty());

    let mut client = open(&directory).await?;
    client.remove(JOB).await?;
    assert!(client.store().list("jobs").await?.is_empty() && client.ledger().removed.is_empty());
    assert!(client.remove(JOB).await.unwrap_err().is::<BadInput>());
    Ok(())
}

#[tokio::test]
async fn the_remains_of_a_job_are_removed_without_the_next_of_its_name() -> Result<()> {
    let (_directory, mut client) = with_job(1).await?;
    let (folder, saved) = (client.job(JOB)?.submission.folder.clone(), save(&mut client, &["first"]).await?);
    client.cancel(JOB).await?;
    client.commit(|_| Ok(Some(Change::Remove(JOB.into())))).await?;
    submit(&mut client, 1, 7).await?;
    let next = save(&mut client, &["next"]).await?;
    client.cancel(JOB).await?;

    client.remove(crate::name_of_remains(&folder)).await?;
    let objects = client.store().list("jobs").await?;
    assert!(client.job(JOB).is_ok() && objects.contains(&next) && !objects.contains(&saved));
    Ok(())
}
