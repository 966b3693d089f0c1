//! The API for writing the processes of a Kahn network.
//!
//! A process is a [`Kind`] (its parameters), a serializable state, and a loop of two-phase firings:
//! [`Kind::read`] blocks and changes nothing, and [`Kind::fire`] computes and never blocks. The state is
//! therefore always that of a firing boundary, and can be saved while the process waits.
//!
//! ```
//! use kahn_process::prelude::*;
//!
//! /// Writes the running total of the words that it reads.
//! #[derive(Serialize, Deserialize, JsonSchema)]
//! struct Total {}
//!
//! const WORDS: In<u64> = In::new(0, "words");
//! const TOTAL: Out<u64> = Out::new(0, "total");
//!
//! impl Kind for Total {
//!     const NAME: &str = "total";
//!     type State = u64;
//!     type Input = Token<u64>;
//!
//!     fn declare(&self, declare: &mut Declaration) -> Result<()> {
//!         declare.input(WORDS);
//!         declare.output(TOTAL, Size::Exactly(8));
//!         Ok(())
//!     }
//!
//!     fn read(&self, _: &u64, reads: &mut Reads) -> Read<Token<u64>> {
//!         reads.read(WORDS)
//!     }
//!
//!     fn fire(&mut self, total: &mut u64, words: Token<u64>, writes: &mut Writes) -> Result<()> {
//!         *total += words.iter().sum::<u64>();
//!         writes.write(TOTAL, Token::from_slice(&[*total]));
//!         Ok(())
//!     }
//! }
//! ```

#![deny(unsafe_code)]

mod buffer;
mod codec;
mod damage;
mod declaration;
pub mod engine;
mod file_sum;
mod fingerprint;
mod firing;
mod kind;
mod port;
mod registry;
mod settings;
mod temporary;
mod token;
pub mod view;

pub use anyhow::{Error, Result};
pub use buffer::{Buffer, Filling};
pub use codec::Codec;
pub use damage::Damage;
pub use declaration::{Declaration, InputDeclaration, OutputDeclaration, PortCounts, Role, Size};
pub use file_sum::{FileGuard, FileSum, Stamp};
pub use firing::{Halt, Read, Reads, Writes};
pub use kind::{Kind, Start, is_defined};
pub use port::{FED, In, Out, SAVED};
pub use registry::{Environment, KindEntry, Params, Registry, Yardstick};
pub use settings::{Schedule, Settings};
pub use temporary::Temporary;
pub use token::{Element, Token};

/// Everything that a kind's source file usually needs.
pub mod prelude {
    pub use anyhow::{Context, Result, bail, ensure};
    pub use schemars::JsonSchema;
    pub use serde::{Deserialize, Serialize};

    pub use crate::{
        Codec, Declaration, Element, In, Kind, Out, Read, Reads, Settings, Size, Start, Temporary, Token,
        Writes,
    };
}
