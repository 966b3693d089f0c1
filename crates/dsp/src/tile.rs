//! The unit in which products of matrices are summed.

/// Rows or columns that are worked on together.
pub(crate) const GROUP: usize = 16;

/// The sums for a group of rows and a group of columns: for each row the real parts, then the imaginary parts.
pub(crate) type Tile = [[[i32; GROUP]; 2]; GROUP];
