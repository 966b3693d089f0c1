//! Resumable streams on real sockets. Their protocol is simulated beside its code.

use std::future::poll_fn;
use std::io::ErrorKind;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kahn_transport::{
    Credentials, End, Listener, RESUMPTION_GREETING, Resumable, Stream, Streams, connect_encrypted,
};
use socket2::SockRef;
use tokio::io::AsyncReadExt;
use tokio::task::JoinHandle;

/// A process with one stream.
struct Member {
    stream: Resumable,
    /// The sockets that it has accepted, until the test breaks them.
    sockets: Arc<Mutex<Vec<OwnedFd>>>,
    resumptions: Arc<AtomicUsize>,
    door: JoinHandle<()>,
}

impl Member {
    fn new(credentials: &Credentials, listener: Listener, end: End, far: SocketAddr, first: Stream) -> Self {
        let streams = Streams::new(credentials.clone(), listener.local_addr(), 256 << 20);
        let sockets = Arc::new(Mutex::new(vec![first.as_fd().try_clone_to_owned().unwrap()]));
        let (stream, resumptions) = (streams.watched(end, Some(far), first), Arc::<AtomicUsize>::default());
        let (accepted, count) = (sockets.clone(), resumptions.clone());
        let door = tokio::spawn(async move {
            while let Ok(mut stream) = listener.accept().await {
                count.fetch_add(1, SeqCst);
                accepted.lock().unwrap().push(stream.as_fd().try_clone_to_owned().unwrap());
                if stream.read_u32_le().await.is_ok_and(|start| start == RESUMPTION_GREETING) {
                    _ = streams.resume(stream).await;
                }
            }
        });
        Self { stream, sockets, resumptions, door }
    }

    fn break_sockets(&self) {
        for socket in self.sockets.lock().unwrap().drain(..) {
            _ = SockRef::from(&socket).shutdown(Shutdown::Both);
        }
    }

    /// Writes and reads, as an owner must, until the stream ends.
    async fn send(&self, bytes: &[u8]) -> ErrorKind {
        bytes.chunks(100_003).for_each(|chunk| self.stream.push(chunk.to_vec()));
        let write = poll_fn(|context| {
            _ = self.stream.poll_flush(context);
            std::task::Poll::Pending
        });
        let mut reader = &self.stream;
        tokio::select! { read = reader.read_u8() => read.unwrap_err().kind(), () = write => unreachable!() }
    }
}

async fn pair() -> [Member; 2] {
    let (credentials, end) = (Credentials::generate(), End::random());
    let listen = || Listener::bind(([127, 0, 0, 1], 0).into(), credentials.clone());
    let (near, far) = (listen().await.unwrap(), listen().await.unwrap());
    let addresses = [near.local_addr(), far.local_addr()];
    let (dialled, accepted) =
        tokio::try_join!(connect_encrypted(addresses[1], &credentials), far.accept()).unwrap();
    [
        Member::new(&credentials, near, end, addresses[1], dialled),
        Member::new(&credentials, far, end.other(), addresses[0], accepted),
    ]
}

fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(1).fill(&mut bytes);
    bytes
}

#[tokio::test]
async fn bytes_arrive_once_across_broken_connections() {
    let ([near, far], sent) = (pair().await, noise(48 << 20));
    let receive = async {
        for expected in sent.chunks(6 << 20) {
            let mut read = vec![0; expected.len()];
            (&far.stream).read_exact(&mut read).await.unwrap();
            assert!(read == expected);
            near.break_sockets();
            far.break_sockets();
        }
    };
    tokio::select! { () = receive => {}, ending = near.send(&sent) => panic!("{ending}") }
    assert!(near.resumptions.load(SeqCst) + far.resumptions.load(SeqCst) >= 2);
}

#[tokio::test]
async fn a_live_peer_that_does_not_read_is_neither_blamed_nor_dialled() {
    let ([near, far], sent) = (pair().await, noise(32 << 20));
    let receive = async {
        tokio::time::sleep(Duration::from_secs(18)).await;
        let mut read = vec![0; sent.len()];
        (&far.stream).read_exact(&mut read).await.unwrap();
        assert!(read == sent);
    };
    tokio::select! { () = receive => {}, ending = near.send(&sent) => panic!("{ending}") }
    assert_eq!([near, far].map(|member| member.resumptions.load(SeqCst)), [0, 0]);
}

#[tokio::test]
async fn a_dropped_stream_and_a_dead_process_end_the_other_end() {
    let [near, far] = pair().await;
    drop(far.stream);
    assert_eq!(near.send(&[]).await, ErrorKind::UnexpectedEof);

    for is_listening in [true, false] {
        let [near, far] = pair().await;
        far.break_sockets();
        drop(far.stream);
        if !is_listening {
            far.door.abort();
        }
        assert_eq!(near.send(&[7]).await, ErrorKind::ConnectionReset);
    }
}
