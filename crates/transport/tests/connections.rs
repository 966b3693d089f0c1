//! Who gets a connection and who doesn't, on both the plain and the encrypted path.

use std::io::{self, ErrorKind, IoSlice};
use std::net::SocketAddr;
use std::time::Duration;

use kahn_transport::{Credentials, Listener, Stream, connect, connect_encrypted};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

const BOTH_PATHS: [bool; 2] = [false, true];

async fn listen() -> (Listener, Credentials) {
    rlimit::increase_nofile_limit(16_384).unwrap();
    let credentials = Credentials::generate();
    (Listener::bind(([127, 0, 0, 1], 0).into(), credentials.clone()).await.unwrap(), credentials)
}

async fn dial(address: SocketAddr, credentials: &Credentials, encrypted: bool) -> io::Result<Stream> {
    if encrypted {
        connect_encrypted(address, credentials).await
    } else {
        connect(address, credentials).await
    }
}

async fn bare_listener() -> (SocketAddr, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    (listener.local_addr().unwrap(), listener)
}

/// Checks that a member gets in, and that nobody got in before it.
async fn assert_next_is_a_member(listener: &Listener, credentials: &Credentials, encrypted: bool) {
    let mut member = dial(listener.local_addr(), credentials, encrypted).await.unwrap();
    member.write_u64(0xfeed_f00d).await.unwrap();
    member.flush().await.unwrap();
    assert_eq!(listener.accept().await.unwrap().read_u64().await.unwrap(), 0xfeed_f00d);
}

async fn assert_hung_up_on(socket: &mut TcpStream) {
    let mut discarded = Vec::new();
    assert!(timeout(Duration::from_secs(30), socket.read_to_end(&mut discarded)).await.is_ok());
}

#[tokio::test]
async fn members_exchange_bytes() {
    let (listener, credentials) = listen().await;
    let copy: Credentials = serde_json::from_str(&serde_json::to_string(&credentials).unwrap()).unwrap();
    let message: Vec<u8> = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    for encrypted in BOTH_PATHS {
        let send = async {
            let mut client = dial(listener.local_addr(), &copy, encrypted).await.unwrap();
            assert_eq!(client.is_encrypted(), encrypted);
            assert!(client.is_write_vectored());
            let slices = [IoSlice::new(&message[..10]), IoSlice::new(&message[10..30])];
            assert_eq!(client.write_vectored(&slices).await.unwrap(), 30);
            client.write_all(&message[30..]).await.unwrap();
            client.shutdown().await.unwrap();
            assert_eq!(client.read_u8().await.unwrap(), 1);
        };
        let receive = async {
            let (mut server, mut received) = (listener.accept().await.unwrap(), Vec::new());
            server.read_to_end(&mut received).await.unwrap();
            assert!(received == message);
            server.write_u8(1).await.unwrap();
            server.flush().await.unwrap();
        };
        tokio::join!(send, receive);
    }
}

#[tokio::test]
async fn another_cluster_is_refused() {
    let (listener, credentials) = listen().await;
    for encrypted in BOTH_PATHS {
        let error = dial(listener.local_addr(), &Credentials::generate(), encrypted).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::PermissionDenied, "{error}");
        assert_next_is_a_member(&listener, &credentials, encrypted).await;
    }
}

#[tokio::test]
async fn garbage_is_refused() {
    let (listener, credentials) = listen().await;
    let endless_hello = [&[0x16, 3, 1, 0x40, 0, 1, 0, 0xff, 0][..], &[0; 8000]].concat();
    for garbage in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"\x16\x03\x01\x00\x04\x09\0\0\0", &endless_hello] {
        let mut socket = TcpStream::connect(listener.local_addr()).await.unwrap();
        socket.write_all(garbage).await.unwrap();
        assert_hung_up_on(&mut socket).await;
    }
    assert_next_is_a_member(&listener, &credentials, false).await;
}

#[tokio::test]
async fn no_damaged_handshake_gets_in() {
    let ((listener, credentials), (mouth, recorder)) = (listen().await, bare_listener().await);
    let mut random = fastrand::Rng::with_seed(1);
    for encrypted in BOTH_PATHS {
        let mut opening = Vec::with_capacity(4096);
        tokio::select! {
            _ = dial(mouth, &credentials, encrypted) => panic!("nobody has answered"),
            read = async { recorder.accept().await?.0.read_buf(&mut opening).await } => read.unwrap(),
        };
        for _ in 0..1000 {
            let mut garbage = opening.clone();
            garbage.extend((0..random.usize(..200)).map(|_| random.u8(..)));
            for _ in 0..random.usize(..4) {
                garbage[random.usize(..opening.len())] = random.u8(..);
            }
            let mut socket = TcpStream::connect(listener.local_addr()).await.unwrap();
            socket.write_all(&garbage).await.unwrap();
            _ = socket.shutdown().await;
            assert_hung_up_on(&mut socket).await;
        }
        assert_next_is_a_member(&listener, &credentials, encrypted).await;
    }
}

#[tokio::test]
async fn the_servers_own_proof_does_not_admit_a_client() {
    let (listener, credentials) = listen().await;
    let mut socket = TcpStream::connect(listener.local_addr()).await.unwrap();
    socket.write_all(&[&b"kahn\x01"[..], &[0; 16]].concat()).await.unwrap();
    let mut nonce_and_proof = [0; 48];
    socket.read_exact(&mut nonce_and_proof).await.unwrap();
    socket.write_all(&nonce_and_proof[16..]).await.unwrap();
    assert_hung_up_on(&mut socket).await;
    assert_next_is_a_member(&listener, &credentials, false).await;
}

#[tokio::test]
async fn a_tunnel_on_loopback_gets_tls() {
    let (listener, credentials) = listen().await;
    let ((mouth, tunnel), target) = (bare_listener().await, listener.local_addr());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = tunnel.accept().await {
            let mut far = TcpStream::connect(target).await.unwrap();
            let _ = tokio::io::copy_bidirectional(&mut near, &mut far).await;
        }
    });
    let client = connect(mouth, &credentials).await.unwrap();
    assert!(client.is_encrypted() && listener.accept().await.unwrap().is_encrypted());
}

#[tokio::test]
async fn silent_peers_keep_no_member_out() {
    let (listener, credentials) = listen().await;
    let mut silent = Vec::new();
    for _ in 0..1500 {
        silent.push(TcpStream::connect(listener.local_addr()).await.unwrap());
    }
    for encrypted in BOTH_PATHS {
        assert_next_is_a_member(&listener, &credentials, encrypted).await;
    }
    assert_hung_up_on(&mut silent[0]).await;
}

#[tokio::test]
async fn a_thousand_members_connect_at_once() {
    let (listener, credentials) = listen().await;
    for encrypted in BOTH_PATHS {
        let mut dialling = JoinSet::new();
        for _ in 0..1000 {
            let (address, credentials) = (listener.local_addr(), credentials.clone());
            dialling.spawn(async move { dial(address, &credentials, encrypted).await.unwrap() });
        }
        for _client in &dialling.join_all().await {
            assert_eq!(listener.accept().await.unwrap().is_encrypted(), encrypted);
        }
    }
}

#[tokio::test]
async fn a_closed_port_and_a_silent_one_are_told_apart() {
    let (address, _silent) = bare_listener().await;
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let credentials = Credentials::generate();
    let refusal = connect(closed.local_addr().unwrap(), &credentials).await.unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::ConnectionRefused);
    assert_eq!(connect(address, &credentials).await.unwrap_err().kind(), ErrorKind::TimedOut);
}

#[test]
fn credentials_stay_out_of_messages_and_damaged_ones_are_refused() {
    assert_eq!(format!("{:?}", Credentials::generate()), "Credentials { .. }");
    assert!(serde_json::from_str::<Credentials>("\"00ff\"").is_err());
}
