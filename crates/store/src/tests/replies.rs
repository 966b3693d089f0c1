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

async fn bucket_that_replies(status: u16, code: &str) -> (Objects, Arc<AtomicUsize>) {
    bucket_with_reply(status, "", &format!("<Error><Code>{code}</Code></Error>")).await
}

/// Also returns the count of requests.
async fn bucket_with_reply(status: u16, headers: &str, body: &str) -> (Objects, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let length = body.len();
    let reply = format!(
        "HTTP/1.1 {status} No\r\n{headers}connection: close\r\ncontent-length: {length}\r\n\r\n{body}"
    );
    let requests = Arc::new(AtomicUsize::new(0));
    let count = requests.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            count.fetch_add(1, Relaxed);
            _ = client.read(&mut [0; 4096]).await;
            _ = client.write_all(reply.as_bytes()).await;
        }
    });
    (bucket_at(&url), requests)
}

pub fn bucket_at(url: &str) -> Objects {
    let settings = [
        ("AWS_ENDPOINT_URL", url),
        ("AWS_ACCESS_KEY_ID", "a"),
        ("AWS_SECRET_ACCESS_KEY", "b"),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true"),
    ];
    let settings = Settings(settings.map(|(name, value)| (name.into(), value.into())).into());
    Objects::open(&Location::parse("s3://bucket").unwrap(), &settings).unwrap()
}

#[tokio::test]
async fn a_refusal_may_pass_and_says_whose_it_is() {
    for (status, code, is_denied, is_full) in [
        (503, "SlowDown", false, false),
        (500, "InternalError", false, false),
        (400, "RequestTimeout", false, false),
        (403, "RequestTimeTooSkewed", false, false),
        (404, "NoSuchBucket", false, false),
        (403, "AccessDenied", true, false),
        (403, "InvalidAccessKeyId", true, false),
        (403, "QuotaExceeded", false, true),
        (507, "XMinioStorageFull", false, true),
    ] {
        let (bucket, _) = bucket_that_replies(status, code).await;
        let name = "jobs/InvalidRange/1";
        for error in [bucket.put(name, Vec::new()).await, bucket.get(name, Some(0..1)).await.map(drop)] {
            let error = error.unwrap_err();
            assert_eq!(
                (error.is_transient(), error.is_denied(), error.is_full()),
                (true, is_denied, is_full),
                "{code}"
            );
        }
    }
}

#[tokio::test]
async fn a_throttled_head_is_known_by_its_status_alone() {
    let (bucket, _) = bucket_with_reply(503, "", "").await;
    let (path, place) = bucket.locate("a").unwrap();
    assert!(bucket.find_key(&path, &place, Duration::ZERO).await.unwrap_err().is_throttled());
}

#[tokio::test]
async fn a_short_reply_is_a_failure_that_may_pass() {
    let headers =
        "content-range: bytes 0-9/10\r\netag: \"1\"\r\nlast-modified: Wed, 06 Jan 2027 00:00:00 GMT\r\n";
    let (bucket, _) = bucket_with_reply(206, headers, "short").await;
    let (path, place) = bucket.locate("a").unwrap();
    let error = bucket.get_key(path, place, Some(0..10)).await.unwrap_err();
    assert!(error.is_transient() && error.to_string().contains("5 of 10 bytes"), "{error}");
}

#[tokio::test]
async fn a_put_names_its_bucket_and_checksum_and_outlasts_a_server_that_is_slow_to_read() {
    const LENGTH: usize = 16 << 20;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let bucket = bucket_at(&format!("http://{}", listener.local_addr().unwrap()));
    let serve = async {
        let (mut client, _) = listener.accept().await.unwrap();
        tokio::time::sleep(Duration::from_secs(8)).await;
        let mut request = vec![0; LENGTH];
        client.read_exact(&mut request).await.unwrap();
        let head = request.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4;
        client.read_exact(&mut vec![0; head]).await.unwrap();
        client.write_all(b"HTTP/1.1 200 OK\r\netag: \"1\"\r\ncontent-length: 0\r\n\r\n").await.unwrap();
        (String::from_utf8_lossy(&request[..head]).into_owned(), client)
    };
    let (name, (head, _client)) =
        tokio::join!(bucket.put_unique("a", vec![vec![0; LENGTH].into()], crate::ReadBack::Later), serve);
    assert!(head.starts_with(&format!("PUT /bucket/{} ", name.unwrap())), "{head}");
    assert!(head.contains("content-md5: LHq4Wokyg+mMkx6VEa3Rgg==\r\n"), "{head}");
}

#[tokio::test]
async fn a_caller_that_never_pauses_does_not_hammer_a_server_that_throttles() {
    let ((bucket, requests), start) = (bucket_that_replies(503, "SlowDown").await, Instant::now());
    while start.elapsed() < Duration::from_secs(1) {
        bucket.put("a", Vec::new()).await.unwrap_err();
    }
    assert!(requests.load(Relaxed) <= 16);
}
