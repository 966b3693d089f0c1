//! Members that speak nonsense to a capture, as another version might. Strangers never get this far.

use std::net::SocketAddr;
use std::time::Duration;

use kahn_transport::connect;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::Site;

/// Sends frames whose messages start with `opening` and go on at random, and some that lie about their length.
/// Returns how many got a reply.
pub async fn fuzz(site: &Site, address: SocketAddr, opening: &[u8]) -> usize {
    let (mut random, mut replies) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..1500 {
        let mut message = [&[1], opening].concat();
        // Small numbers make valid variants and lengths, and 0xff makes huge ones.
        for _ in 0..random.usize(..12) {
            match random.u8(..10) {
                0 => message.extend([0xff; 9].into_iter().chain([1])),
                1 => message.push(random.u8(..)),
                _ => message.push(random.u8(..6)),
            }
        }
        let mut length = message.len() as u32;
        if random.u8(..10) == 0 {
            length = random.u32(..) >> random.u32(..32);
        }
        let mut stream = connect(address, &site.store.credentials()).await.unwrap();
        stream.write_all(&[&length.to_be_bytes()[..], &message].concat()).await.unwrap();
        _ = stream.shutdown().await;
        let mut reply = Vec::new();
        _ = timeout(Duration::from_secs(30), stream.read_to_end(&mut reply)).await.expect("it hangs up");
        assert!(reply.len() < 4096 && !String::from_utf8_lossy(&reply).contains("panic"));
        replies += usize::from(!reply.is_empty());
    }
    replies
}
