//! Puts to a server that reads at its own pace.

use std::time::Duration;

use hyper_util::client::proxy::matcher::Matcher;
use object_store::client::HttpRequestBody;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::noise;
use crate::connections::Connections;
use crate::location::Location;
use crate::objects::Objects;
use crate::settings::Settings;
use crate::{ReadBack, Result};

const BYTES: usize = 2 << 20;

/// Returns the server, the put, and the connection of its first attempt.
async fn begin_put() -> (TcpListener, JoinHandle<Result<String>>, TcpStream) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(16 << 10).and(socket.bind("127.0.0.1:0".parse().unwrap())).unwrap();
    let server = socket.listen(8).unwrap();
    let url = format!("http://{}", server.local_addr().unwrap());
    let settings =
        [("AWS_ENDPOINT_URL", &*url), ("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")];
    let settings = Settings(settings.into_iter().map(|(name, value)| (name.into(), value.into())).collect());
    let objects = Objects::open(&Location::parse("s3://bucket/store").unwrap(), &settings).unwrap();
    let put = tokio::spawn(async move { objects.put_unique("a", vec![noise(BYTES)], ReadBack::Later).await });
    let (first, _) = server.accept().await.unwrap();
    (server, put, first)
}

async fn take(stream: &mut TcpStream, pause: Duration) {
    let mut part = vec![0; BYTES / 128];
    for _ in 0..128 {
        stream.read_exact(&mut part).await.unwrap();
        sleep(pause).await;
    }
    stream.write_all(b"HTTP/1.1 200 OK\r\netag: \"1\"\r\ncontent-length: 0\r\n\r\n").await.unwrap();
}

#[tokio::test]
async fn a_put_whose_bytes_move_gets_no_second_copy() {
    let (server, put, mut first) = begin_put().await;
    tokio::select! {
        () = take(&mut first, Duration::from_millis(25)) => {}
        _ = server.accept() => panic!("it was repeated"),
    }
    put.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_put_that_stands_still_is_overtaken_and_sends_no_more() {
    let (server, put, mut first) = begin_put().await;
    let (mut second, _) = server.accept().await.unwrap();
    take(&mut second, Duration::ZERO).await;
    put.await.unwrap().unwrap();
    let mut delivered = vec![];
    first.read_to_end(&mut delivered).await.unwrap_err();
    assert!(delivered.len() < BYTES / 4, "{} bytes", delivered.len());
}

#[tokio::test]
async fn only_https_goes_through_a_proxy() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let connections =
        Connections::new(None, Matcher::builder().all(format!("http://a:b@{address}")).build_lossy());
    let tunnel = format!("CONNECT {address} ");
    for (scheme, start) in [("http", "HEAD / "), ("https", &*tunnel)] {
        let request = http::Request::head(format!("{scheme}://{address}")).body(HttpRequestBody::empty());
        let serve = async {
            let (mut stream, mut head) = (listener.accept().await.unwrap().0, String::new());
            while !head.ends_with("\r\n\r\n") {
                head.push(stream.read_u8().await.unwrap().into());
            }
            assert!(head.starts_with(start) && head.contains("Basic YTpi") == (scheme == "https"), "{head}");
            stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
            if scheme == "https" {
                assert_eq!(stream.read_u8().await.unwrap(), 22, "a TLS handshake follows");
            }
        };
        assert_eq!(tokio::join!(connections.send(request.unwrap()), serve).0.is_ok(), scheme == "http");
    }
}
