//! Measures the CPU's peak rate of exact byte dot products, and the antenna data that a correlator of 1,200 antennas
//! could take at that rate with four real products for each complex one: `peak [THREADS]`.

#[cfg(target_arch = "x86_64")]
fn main() -> Result<(), Box<dyn std::error::Error>> {
    use std::time::{Duration, Instant};

    const SPAN: Duration = Duration::from_secs(2);
    const ROUNDS: u64 = 100_000;
    const MACS_PER_BYTE: f64 = 4.0 * 600.5 / 2.0;

    /// Runs the instructions for each of twelve sums, `ROUNDS` times.
    macro_rules! rounds {
        ($($instruction:literal),*) => {
            // SAFETY: it is called only if the CPU has the instructions, and changes only registers that a call may.
            || unsafe {
                std::arch::asm!(
                    "2:", ".irp sum,0,1,2,3,4,5,6,7,8,9,10,11", $($instruction,)* ".endr", "dec rcx", "jnz 2b",
                    "vzeroupper", inout("rcx") ROUNDS => _, clobber_abi("C"),
                )
            }
        };
    }

    let threads: usize = std::env::args().nth(1).map_or(Ok(1), |threads| threads.parse())?;
    for isa in kahn_dsp::Isa::available() {
        let (width, run): (u64, fn()) = match isa.name() {
            "avx2" => (
                32,
                rounds!(
                    "vpmaddubsw ymm12, ymm14, ymm15",
                    "vpmaddwd ymm12, ymm12, ymm13",
                    r"vpaddd ymm\sum, ymm\sum, ymm12"
                ),
            ),
            "avx512" => (64, rounds!(r"vpdpbusd zmm\sum, zmm14, zmm15")),
            _ => continue,
        };
        let rate = || {
            let began = Instant::now();
            let calls =
                std::iter::repeat_with(run).take_while(|()| began.elapsed() < SPAN).count() as u64 + 1;
            (calls * ROUNDS * 12 * width) as f64 / began.elapsed().as_secs_f64()
        };
        let total: f64 = std::thread::scope(|scope| {
            let running: Vec<_> = (0..threads).map(|_| scope.spawn(rate)).collect();
            running.into_iter().map(|thread| thread.join().expect("a loop cannot panic")).sum()
        });
        let each = total / threads as f64;
        let (name, allowed) = (isa.name(), each / MACS_PER_BYTE / 1e6);
        println!(
            "{name} x {threads}: {:.1} G MAC/s per core, which allows {allowed:.1} MB/s per core",
            each / 1e9
        );
    }
    Ok(())
}

#[cfg(not(target_arch = "x86_64"))]
fn main() {
    eprintln!("only the instructions of x86-64 are measured");
}
