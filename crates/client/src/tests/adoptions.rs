//! Stores that are moved or restored.

use super::*;

#[tokio::test]
async fn a_copy_that_lacks_any_needed_object_is_not_whole() -> Result<()> {
    let (store, mut client) = with_job(1).await?;
    let freed = save(&mut client, &["freed"]).await?;
    client.export_and_free(JOB, Selection::all(client.job(JOB)?), TempDir::new()?.path(), &[].into()).await?;
    save(&mut client, &["in a chapter"]).await?;
    close_chapter(&mut client).await?;
    save(&mut client, &["recent"]).await?;
    let check = async || Client::check_copy(store.path().to_str().unwrap(), &Default::default()).await;
    let objects = client.store().list("jobs").await?;
    assert!(objects.len() >= 5);
    for object in objects {
        let path = store.path().join("objects").join(&object);
        let (whole, is_needed) = (fs::read(&path)?, object != freed);
        fs::write(&path, &whole[1..])?;
        assert_eq!(check().await.is_err_and(|error| error.is::<BadInput>()), is_needed, "{object} is short");
        fs::remove_file(&path)?;
        assert_eq!(check().await.is_err_and(|error| error.is::<BadInput>()), is_needed, "without {object}");
        fs::write(&path, whole)?;
    }
    check().await
}

#[tokio::test]
async fn a_copy_needs_no_object_that_freeing_has_deleted() -> Result<()> {
    let ((store, mut client), long) = (with_job(2).await?, "x".repeat(100));
    let parts = [&long, "short"];
    let object = save_with(&mut client, &parts, |all| Copies::of(all, |place| parts[place].into())).await?;
    let large = *client.job(JOB)?.sinks.keys().next().unwrap();
    client.free_below(JOB, [(large, 100)].into()).await?;
    assert!(!client.store().list("jobs").await?.contains(&object));
    Client::check_copy(store.path().to_str().unwrap(), &Default::default()).await
}

#[tokio::test]
async fn a_job_that_a_restore_has_forgotten_is_removed_only_by_name() -> Result<()> {
    let (_store, mut client) = with_job(1).await?;
    let lost = "jobs/last-night-0123456789abcdef/output/1";
    client.store().put(lost, vec!["output".into()]).await?;
    client.find_forgotten().await?;
    assert_eq!(Vec::from_iter(client.ledger().forgotten.values()), ["last-night"]);
    client.cancel(JOB).await?;
    client.remove(JOB).await?;
    assert_eq!(client.store().list("jobs").await?, [lost]);
    client.remove("last-night").await?;
    assert!(client.store().list("jobs").await?.is_empty());
    Ok(())
}
