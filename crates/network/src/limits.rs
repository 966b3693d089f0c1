//! The largest network that is accepted.

/// Bytes in a network file, as it stands and with its templates written out.
pub const FILE_BYTES: u64 = 64 << 20;

/// Processes in a network.
pub const PROCESSES: usize = 250_000;

/// Channels in a network.
pub const CHANNELS: usize = 1_000_000;

/// Bytes in a token.
pub const TOKEN_BYTES: u64 = 1 << 30;

/// Bytes in the name of a job or a process, which must leave room for an extension in a file name.
pub const NAME_BYTES: usize = 128;
