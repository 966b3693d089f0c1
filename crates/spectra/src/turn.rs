//! Taking columns out of a table.

use bytemuck::cast;
use wide::{u8x16, u16x8};

/// The bytes of a vector.
const LINE: usize = 16;

/// Room for as many columns as are turned at once.
#[derive(Default)]
pub struct Turner(Vec<u8>);

impl Turner {
    /// Gives `take` each of the `wanted` columns, which ascend. A row has `width` cells of `cell` bytes.
    pub fn columns(
        &mut self,
        table: &[u8],
        cell: usize,
        width: usize,
        wanted: impl IntoIterator<Item = usize>,
        take: &mut impl FnMut(usize, &[u8]),
    ) {
        let (length, mut turned) = (table.len() / width, 0..0);
        for column in wanted {
            if width == 1 {
                return take(column, table);
            } else if !turned.contains(&column) {
                turned = column..column + self.turn(table, cell, width, column);
            }
            take(column, &self.0[(column - turned.start) * length..][..length]);
        }
    }

    /// Turns some columns from the `first` on, and says how many.
    fn turn(&mut self, table: &[u8], cell: usize, width: usize, first: usize) -> usize {
        let count = if cell <= 2 && width > 2 { LINE / cell } else { 1 };
        self.0.resize(self.0.len().max(count * table.len() / width), 0);
        let to = &mut self.0[..count * table.len() / width];
        match (cell, width) {
            (1, 2) => halve(table, to, |row| [(u16::from_le_bytes(row) >> (8 * first)) as u8]),
            (2, 2) => {
                halve(table, to, |row| ((u32::from_le_bytes(row) >> (16 * first)) as u16).to_le_bytes())
            }
            (1, _) => squares::<16>(table, width, first, to, |it| cast(u8x16::transpose(cast(it)))),
            (2, _) => squares::<8>(table, width, first, to, |it| cast(u16x8::transpose(cast(it)))),
            _ => {
                for (to, row) in to.chunks_exact_mut(cell).zip(table.chunks_exact(width * cell)) {
                    to.copy_from_slice(&row[first * cell..][..cell]);
                }
            }
        }
        count
    }
}

fn halve<const ROW: usize, const CELL: usize>(
    table: &[u8],
    to: &mut [u8],
    pick: impl Fn([u8; ROW]) -> [u8; CELL],
) {
    to.as_chunks_mut().0.iter_mut().zip(table.as_chunks().0).for_each(|(to, &row)| *to = pick(row));
}

/// Turns `N` columns, by squares of `N` cells. Those beyond the table's last are anything.
fn squares<const N: usize>(
    table: &[u8],
    width: usize,
    first: usize,
    to: &mut [u8],
    transpose: impl Fn([[u8; LINE]; N]) -> [[u8; LINE]; N],
) {
    let (cell, length) = (LINE / N, to.len() / N);
    let (row, from) = (width * cell, &table[first * cell..]);
    let mut done = 0;
    while done + LINE <= length
        && let Some(square) = from[done * width..].get(..(N - 1) * row + LINE)
    {
        let lines =
            transpose(std::array::from_fn(|line| *square[line * row..].first_chunk().expect("it fits")));
        for (column, line) in lines.iter().enumerate() {
            to[column * length + done..][..LINE].copy_from_slice(line);
        }
        done += LINE;
    }
    for (column, to) in to.chunks_exact_mut(length).enumerate().take(width - first) {
        for at in done..length {
            to[at] = from[at / cell * row + column * cell + at % cell];
        }
    }
}
