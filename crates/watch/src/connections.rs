//! Taking connections, so that whoever reaches the port can hold little of the server, and not for long.
//!
//! The server takes 384 connections, each with 5 s for a request of up to 32 KiB.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::ends::Ends;

/// Beyond this the oldest gives way, so silent ones keep no viewer out.
const MOST_CONNECTIONS: usize = 384;
/// Room for the cookies that other servers on `localhost` have set.
const LONGEST_REQUEST: usize = 32 << 10;
const ASK_WITHIN: Duration = Duration::from_secs(5);
const FINISH_WITHIN: Duration = Duration::from_secs(60);

/// Answers one request on each connection. Its [`Ends`] come with the request.
pub async fn accept(mut listener: TcpListener, router: Router) -> Infallible {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(ASK_WITHIN)
        .max_buf_size(LONGEST_REQUEST)
        .keep_alive(false);
    let mut oldest_first = VecDeque::<JoinHandle<_>>::new();
    loop {
        // This one waits out errors, such as a lack of file descriptors.
        let (socket, client) = axum::serve::Listener::accept(&mut listener).await;
        let Ok(server) = socket.local_addr() else { continue };
        oldest_first.retain(|connection| !connection.is_finished());
        if oldest_first.len() == MOST_CONNECTIONS {
            oldest_first.pop_front().inspect(JoinHandle::abort);
        }
        let service = TowerToHyperService::new(router.clone().layer(Extension(Ends { client, server })));
        let connection = http.serve_connection(TokioIo::new(socket), service);
        oldest_first.push_back(tokio::spawn(timeout(FINISH_WITHIN, connection)));
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    const REQUEST: &[u8] = b"GET /?job=a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n";

    async fn serve() -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(accept(listener, Router::new().route("/", get(async || "page"))));
        address
    }

    async fn send(address: SocketAddr, bytes: &[u8]) -> TcpStream {
        let mut socket = TcpStream::connect(address).await.unwrap();
        _ = socket.write_all(bytes).await;
        socket
    }

    async fn until_hung_up(mut socket: TcpStream) -> Vec<u8> {
        let mut reply = Vec::new();
        _ = timeout(FINISH_WITHIN / 2, socket.read_to_end(&mut reply)).await.expect("the server hangs up");
        reply
    }

    #[tokio::test]
    async fn unfinished_requests_are_dropped_and_keep_no_viewer_out() {
        let (address, mut unfinished) = (serve().await, Vec::new());
        for _ in 0..MOST_CONNECTIONS + 50 {
            unfinished.push(send(address, &REQUEST[..20]).await);
        }
        assert!(until_hung_up(send(address, REQUEST).await).await.ends_with(b"page"));
        for socket in unfinished {
            assert!(!until_hung_up(socket).await.ends_with(b"page"));
        }
    }

    #[tokio::test]
    async fn long_and_damaged_requests_do_no_harm() {
        let (address, mut random) = (serve().await, fastrand::Rng::with_seed(1));
        let long = format!("GET / HTTP/1.1\r\nCookie: {}\r\n\r\n", "a".repeat(4 * LONGEST_REQUEST));
        assert!(!until_hung_up(send(address, long.as_bytes()).await).await.ends_with(b"page"));
        for _ in 0..1000 {
            let mut request = REQUEST.to_vec();
            (0..random.usize(1..4)).for_each(|_| request[random.usize(..REQUEST.len())] = random.u8(..));
            let mut socket = send(address, &request).await;
            _ = socket.shutdown().await;
            until_hung_up(socket).await;
        }
        assert!(until_hung_up(send(address, REQUEST).await).await.ends_with(b"page"));
    }
}
