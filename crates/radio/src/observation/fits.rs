//! As much of FITS as a table of gains needs: headers, an image, and columns of a binary table.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;

use kahn_process::prelude::*;

const RECORD_BYTES: u64 = 2880;
const CARD_BYTES: usize = 80;
const MOST_HEADER_RECORDS: u64 = 1000;
const TRUNCATED: &str = "it is cut short";

/// A header, and where its data is.
pub struct Unit<'a> {
    file: &'a File,
    cards: BTreeMap<String, String>,
    data: u64,
}

impl<'a> Unit<'a> {
    pub fn first(file: &'a File) -> Result<Self> {
        let mut start = [0; 9];
        let is_fits = file.read_exact_at(&mut start, 0).is_ok() && start == *b"SIMPLE  =";
        ensure!(
            is_fits,
            "it is not a FITS file; `kahn-products gains` and pyuvdata's `write_calfits` make one"
        );
        Self::at(file, 0)
    }

    fn at(file: &'a File, start: u64) -> Result<Self> {
        let (mut cards, mut record) = (BTreeMap::new(), [0; RECORD_BYTES as usize]);
        for offset in (0..MOST_HEADER_RECORDS).map(|number| start + number * RECORD_BYTES) {
            file.read_exact_at(&mut record, offset).context(TRUNCATED)?;
            for card in record.as_chunks::<CARD_BYTES>().0 {
                let [key, value] = [&card[..8], &card[10..]].map(String::from_utf8_lossy);
                if key.trim() == "END" {
                    return Ok(Self { file, cards, data: offset + RECORD_BYTES });
                }
                let value = match value.trim().strip_prefix('\'') {
                    Some(quoted) => quoted.split('\'').next(),
                    None => value.split('/').next(),
                };
                cards.insert(key.trim().to_owned(), value.unwrap_or_default().trim().to_owned());
            }
        }
        bail!("its header has no end")
    }

    /// The unit after it.
    pub fn next(&self) -> Result<Self> {
        let heap = self.number("PCOUNT").unwrap_or(0.0) as u64;
        let values = self.shape()?.into_iter().fold(1, u64::saturating_mul).saturating_add(heap);
        let bytes = values.saturating_mul(self.number("BITPIX")?.abs() as u64 / 8);
        ensure!(bytes < self.file.metadata()?.len(), TRUNCATED);
        Self::at(self.file, self.data + bytes.next_multiple_of(RECORD_BYTES))
    }

    pub fn text(&self, key: &str) -> Result<&str> {
        self.cards.get(key).map(String::as_str).with_context(|| format!("its header has no {key}"))
    }

    pub fn number(&self, key: &str) -> Result<f64> {
        self.text(key)?.replace('D', "E").parse().with_context(|| format!("its {key} is not a number"))
    }

    /// From the fastest axis to the slowest.
    pub fn shape(&self) -> Result<Vec<u64>> {
        (1..=self.number("NAXIS")? as u16)
            .map(|axis| Ok(self.number(&format!("NAXIS{axis}"))? as u64))
            .collect()
    }

    /// The coordinate of a place on an axis. Axes count from 1, and places from 0.
    pub fn coordinate(&self, axis: usize, place: u64) -> Result<f64> {
        let [value, step, pixel] =
            ["CRVAL", "CDELT", "CRPIX"].map(|key| self.number(&format!("{key}{axis}")));
        Ok(value? + step? * (place as f64 + 1.0 - pixel?))
    }

    /// So many of an image's values, from one on.
    pub fn values(&self, first: u64, count: u64) -> Result<Vec<f64>> {
        match self.text("BITPIX")? {
            "-32" => self.read(4 * first, count, |bytes| f32::from_be_bytes(bytes).into()),
            "-64" => self.read(8 * first, count, f64::from_be_bytes),
            _ => bail!("its values are not floating-point numbers"),
        }
    }

    /// A binary table's column that has `N` doubles in each row.
    pub fn doubles<const N: usize>(&self, name: &str) -> Result<Vec<[f64; N]>> {
        let row = |cell: &Vec<u8>| {
            let values = <[_; N]>::try_from(cell.as_chunks().0).ok();
            Ok(values.with_context(|| format!("its {name} is not {N} numbers"))?.map(f64::from_be_bytes))
        };
        self.column(name, "D")?.iter().map(row).collect()
    }

    /// A binary table's column of texts.
    pub fn texts(&self, name: &str) -> Result<Vec<String>> {
        let text = |cell: &Vec<u8>| String::from_utf8_lossy(cell).trim_end_matches(['\0', ' ']).to_owned();
        Ok(self.column(name, "A")?.iter().map(text).collect())
    }

    /// The bytes of each row's cell in a column of one type.
    fn column(&self, name: &str, letter: &str) -> Result<Vec<Vec<u8>>> {
        let [row_bytes, rows] = self.shape()?[..] else { bail!("it has no table where {name} should be") };
        let mut offset = 0_u64;
        for field in 1..=self.number("TFIELDS")? as u16 {
            let form = self.text(&format!("TFORM{field}"))?;
            let letters = form.trim_start_matches(|it: char| it.is_ascii_digit());
            let width = match letters {
                "A" | "L" | "B" => 1,
                "I" => 2,
                "E" | "J" => 4,
                "D" | "K" => 8,
                _ => break,
            };
            let bytes = width * u64::from(form[..form.len() - letters.len()].parse::<u32>().unwrap_or(1));
            if self.text(&format!("TTYPE{field}"))? == name && letters == letter {
                let fits =
                    offset + bytes <= row_bytes && rows < self.file.metadata()?.len() / row_bytes.max(1);
                ensure!(fits, TRUNCATED);
                return (0..rows)
                    .map(|row| self.read(row * row_bytes + offset, bytes, u8::from_be_bytes))
                    .collect();
            }
            offset += bytes;
        }
        bail!("its table has no column {name} of the type {letter}")
    }

    fn read<const N: usize, T>(&self, offset: u64, count: u64, parse: fn([u8; N]) -> T) -> Result<Vec<T>> {
        let mut bytes = vec![[0; N]; count as usize];
        self.file.read_exact_at(bytes.as_flattened_mut(), self.data + offset).context(TRUNCATED)?;
        Ok(bytes.into_iter().map(parse).collect())
    }
}
