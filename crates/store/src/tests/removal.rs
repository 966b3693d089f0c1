//! Removing a large folder from a server that is not MinIO, and that throttles.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use reqwest::Url;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use super::replies::bucket_at;

#[derive(Default)]
struct Bucket {
    keys: BTreeSet<String>,
    has_bulk_delete: bool,
    requests: usize,
    was_forced: bool,
}

impl Bucket {
    fn answer(&mut self, method: &str, url: &Url, body: &str) -> (u16, String) {
        let query =
            |name| url.query_pairs().find(|(key, _)| key == name).map(|(_, value)| value.into_owned());
        self.requests += 1;
        match method {
            _ if self.requests % 200 == 5 => (503, "<Error><Code>SlowDown</Code></Error>".into()),
            "GET" => {
                let after = query("continuation-token").or(query("start-after")).unwrap_or_default();
                let (prefix, keys) = (query("prefix").unwrap(), self.keys.range(format!("{after} ")..));
                let page: Vec<_> = keys.filter(|key| key.starts_with(&prefix)).take(1000).collect();
                let rest = "<Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified>";
                let mut list: String =
                    page.iter().map(|key| format!("<Contents><Key>{key}</Key>{rest}</Contents>")).collect();
                list.extend(
                    page.get(999).map(|key| format!("<NextContinuationToken>{key}</NextContinuationToken>")),
                );
                (200, format!("<ListBucketResult>{list}</ListBucketResult>"))
            }
            "POST" if self.has_bulk_delete => {
                for part in body.split("<Key>").skip(1) {
                    self.keys.remove(part.split_once('<').unwrap().0);
                }
                (200, "<DeleteResult><Deleted><Key>any</Key></Deleted></DeleteResult>".into())
            }
            "DELETE" => {
                self.keys.remove(url.path().trim_start_matches("/bucket/"));
                (200, String::new())
            }
            _ => (501, "<Error><Code>NotImplemented</Code></Error>".into()),
        }
    }
}

async fn serve(client: TcpStream, bucket: Arc<Mutex<Bucket>>) -> Option<()> {
    let mut client = BufReader::new(client);
    loop {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            client.read_line(&mut head).await.ok().filter(|&length| length > 0)?;
        }
        bucket.lock().unwrap().was_forced |= head.contains("force-delete");
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        client.read_exact(&mut body).await.ok()?;
        let mut words = head.split(' ');
        let (method, url) = (words.next()?, Url::parse(&format!("http://host{}", words.next()?)).ok()?);
        let (status, text) = bucket.lock().unwrap().answer(method, &url, str::from_utf8(&body).ok()?);
        let reply = format!("HTTP/1.1 {status} Reply\r\ncontent-length: {}\r\n\r\n{text}", text.len());
        client.write_all(reply.as_bytes()).await.ok()?;
    }
}

/// Returns how many requests it took.
async fn remove(objects: usize, has_bulk_delete: bool) -> usize {
    let others = BTreeSet::from(["jobs/w/1", "jobs/x-1/1", "jobs/xy/1"].map(String::from));
    let keys = (0..objects).map(|number| format!("jobs/x/output/{number}")).chain(others.clone()).collect();
    let bucket = Arc::new(Mutex::new(Bucket { keys, has_bulk_delete, ..Bucket::default() }));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (client, served) = (bucket_at(&format!("http://{}", listener.local_addr().unwrap())), bucket.clone());
    tokio::spawn(async move {
        while let Ok((connection, _)) = listener.accept().await {
            tokio::spawn(serve(connection, served.clone()));
        }
    });
    client.remove_folder("jobs/x").await.unwrap();
    let bucket = bucket.lock().unwrap();
    assert_eq!(bucket.keys, others);
    assert!(!bucket.was_forced, "MinIO would delete the old versions that a bucket keeps");
    bucket.requests
}

#[tokio::test]
async fn objects_take_two_requests_a_thousand() {
    assert!(remove(150_000, true).await < 315);
}

#[tokio::test]
async fn without_bulk_deletes_they_go_one_by_one() {
    assert!(remove(5000, false).await > 5000);
}
