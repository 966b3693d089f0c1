//! Measures what a connection costs on loopback, plain and encrypted. One thread plays both ends.

use std::io;
use std::time::Instant;

use kahn_transport::{Credentials, Listener, Stream, connect, connect_encrypted};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const CHUNK_BYTES: usize = 256 << 10;
const CHUNKS: usize = 16_000;
const CONNECTIONS: usize = 400;

#[tokio::main(flavor = "current_thread")]
async fn main() -> io::Result<()> {
    let credentials = Credentials::generate();
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), credentials.clone()).await?;
    let mut pairs = Vec::new();
    for (label, encrypted) in [("plain", false), ("TLS", true)] {
        let (resident, started) = (resident_kib()?, cpu_seconds());
        for _ in 0..CONNECTIONS {
            let client = match encrypted {
                true => connect_encrypted(listener.local_addr(), &credentials).await?,
                false => connect(listener.local_addr(), &credentials).await?,
            };
            pairs.push((client, listener.accept().await?));
        }
        let handshake = (cpu_seconds() - started) / CONNECTIONS as f64;

        for pair in pairs.iter_mut().rev().take(CONNECTIONS) {
            transfer(pair, 1).await?;
        }
        let idle = (resident_kib()? - resident) / (2 * CONNECTIONS) as f64;

        let (wall, started) = (Instant::now(), cpu_seconds());
        transfer(pairs.last_mut().expect("there are connections"), CHUNKS).await?;
        let gigabytes = (CHUNKS * CHUNK_BYTES) as f64 / 1e9;
        println!(
            "{label}: {:.2} GB per CPU-second, {:.2} GB/s, {:.0} µs a handshake, {idle:.1} KiB an idle end",
            gigabytes / (cpu_seconds() - started),
            gigabytes / wall.elapsed().as_secs_f64(),
            handshake * 1e6,
        );
    }
    Ok(())
}

async fn transfer((client, server): &mut (Stream, Stream), chunks: usize) -> io::Result<()> {
    let (sent, mut received) = (vec![7; CHUNK_BYTES], vec![0; CHUNK_BYTES]);
    let send = async {
        for _ in 0..chunks {
            client.write_all(&sent).await?;
        }
        client.flush().await
    };
    let receive = async {
        for _ in 0..chunks {
            server.read_exact(&mut received).await?;
        }
        Ok(())
    };
    tokio::try_join!(send, receive).map(drop)
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn resident_kib() -> io::Result<f64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let field = status.split_whitespace().skip_while(|word| *word != "VmRSS:").nth(1);
    field.and_then(|kib| kib.parse().ok()).ok_or_else(|| io::Error::other("no VmRSS in /proc/self/status"))
}
