//! Kinds that read and write files.

mod beginning;
mod fence;
mod identity;
mod label;
mod read;
mod text;
mod write;

pub use identity::Identity;
pub use read::{ReadLines, ReadRecords};
pub use text::Encoding;
pub use write::WriteFile;
pub(crate) use write::{bequeath, is_alike};
