//! What S3's error replies come to, from a server that gives only one.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::location::Location;
use crate::objects::Objects;
use crate::settings::Settings;

/// Also returns the count of requests.
async fn bucket_that_replies(status: u16, code: &str) -> (Objects, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let body = format!("<Error><Code>{code}</Code></Error>");
    let reply =
        format!("HTTP/1.1 {status} No\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let requests = Arc::new(AtomicUsize::new(0));
    let count = requests.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            count.fetch_add(1, Relaxed);
            _ = client.read(&mut [0; 4096]).await;
            _ = client.write_all(reply.as_bytes()).await;
        }
    });
    let settings = [("AWS_ENDPOINT_URL", &*url), ("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")];
    let settings = Settings(settings.map(|(name, value)| (name.into(), value.into())).into());
    (Objects::open(&Location::parse("s3://bucket").unwrap(), &settings).unwrap(), requests)
}

#[tokio::test]
async fn only_a_reply_that_cannot_pass_is_final() {
    for (status, code, may_pass) in [
        (503, "SlowDown", true),
        (500, "InternalError", true),
        (400, "RequestTimeout", true),
        (403, "RequestTimeTooSkewed", true),
        (404, "NoSuchBucket", true),
        (403, "AccessDenied", false),
    ] {
        let (bucket, _) = bucket_that_replies(status, code).await;
        let name = "jobs/InvalidRange/1";
        for error in [bucket.put(name, Vec::new()).await, bucket.get(name, Some(0..1)).await.map(drop)] {
            assert_eq!(error.unwrap_err().is_transient(), may_pass, "{code}");
        }
    }
}

#[tokio::test]
async fn a_caller_that_never_pauses_does_not_hammer_a_server_that_throttles() {
    let ((bucket, requests), start) = (bucket_that_replies(503, "SlowDown").await, Instant::now());
    while start.elapsed() < Duration::from_secs(1) {
        bucket.put("a", Vec::new()).await.unwrap_err();
    }
    assert!(requests.load(Relaxed) <= 16);
}
