//! Choosing an instruction set at run time.

use std::sync::LazyLock;

/// An instruction set that this CPU has. Holding one is the proof that its kernels may be called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Isa(pub(crate) Level);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Level {
    Portable,
    /// With FMA.
    #[cfg(target_arch = "x86_64")]
    Avx2,
    /// F, BW, DQ, VL and VNNI.
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl Isa {
    /// Every instruction set that this CPU has, slowest first.
    pub fn available() -> Vec<Isa> {
        #[allow(unused_mut)]
        let mut levels = vec![Level::Portable];
        #[cfg(target_arch = "x86_64")]
        {
            macro_rules! has {
                ($($feature:tt)*) => { $(is_x86_feature_detected!($feature))&&* };
            }
            levels.extend(has!("avx2" "fma").then_some(Level::Avx2));
            levels.extend(
                has!("avx2" "fma" "avx512f" "avx512bw" "avx512dq" "avx512vl" "avx512vnni")
                    .then_some(Level::Avx512),
            );
        }
        levels.into_iter().map(Isa).collect()
    }

    /// The one named by the environment variable `KAHN_ISA`, or else the fastest.
    pub fn selected() -> Result<Isa, String> {
        static SELECTED: LazyLock<Result<Isa, String>> = LazyLock::new(|| {
            let available = Isa::available();
            let Ok(name) = std::env::var("KAHN_ISA") else { return Ok(available[available.len() - 1]) };
            available.iter().copied().find(|isa| isa.name() == name).ok_or_else(|| {
                let names: Vec<_> = available.iter().map(|isa| isa.name()).collect();
                format!("KAHN_ISA is `{name}`, but this CPU can run only: {}", names.join(", "))
            })
        });
        SELECTED.clone()
    }

    /// `portable`, `avx2` or `avx512`.
    pub fn name(self) -> &'static str {
        match self.0 {
            Level::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => "avx2",
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => "avx512",
        }
    }
}
