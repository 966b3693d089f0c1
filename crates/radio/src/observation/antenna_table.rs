//! A CSV file of antennas, as spreadsheets save it.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::io::Read as _;
use std::path::Path;

use kahn_process::prelude::*;
use serde_json::{Value, json};

use super::angle::Angle;
use super::antennas::Antenna;

const MOST_BYTES: u64 = 16 << 20;
const TOTAL: &str =
    "it seems to be a spreadsheet's total, and no antenna; delete the line, or give it another name";

/// Each column's name, and its other names.
const COLUMNS: &[&[&str]] = &[
    &["name"],
    &["number"],
    &["east", "e"],
    &["north", "n"],
    &["up", "u"],
    &["x"],
    &["y"],
    &["z"],
    &["latitude", "lat"],
    &["longitude", "lon", "long"],
    &["height", "altitude"],
    &["delay_ns"],
    &["delay_x_ns"],
    &["delay_y_ns"],
    &["flagged"],
    &["flagged_x"],
    &["flagged_y"],
    &["recording"],
    &["recording_x"],
    &["recording_y"],
    &["sender"],
    &["sender_x"],
    &["sender_y"],
    &["listeners"],
    &["listeners_x"],
    &["listeners_y"],
    &["group"],
    &["group_x"],
    &["group_y"],
    &["station"],
    &["station_x"],
    &["station_y"],
    &["notes", "note", "comment", "comments", "remarks"],
];

/// The keys of a live `input`. Each has a column for both polarisations, for X and for Y.
const LIVE: [[&str; 3]; 4] = [
    ["sender", "sender_x", "sender_y"],
    ["listeners", "listeners_x", "listeners_y"],
    ["group", "group_x", "group_y"],
    ["station", "station_x", "station_y"],
];

pub fn read(path: &Path) -> Result<Vec<Antenna>> {
    ensure!(path.metadata()?.is_file(), "it is not a regular file");
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(MOST_BYTES).read_to_end(&mut bytes)?;
    ensure!((bytes.len() as u64) < MOST_BYTES, "it is far too large for a table of antennas");
    let text = str::from_utf8(&bytes)
        .ok()
        .filter(|text| !text.contains('\0'))
        .context("it is not UTF-8 text; save it as \"CSV UTF-8\"")?;
    let text = text.trim_start_matches('\u{feff}');

    // Where the comma is the decimal mark, spreadsheets part the cells with something else.
    let is_heading = |line: &&str| {
        line.contains(char::is_alphabetic) && !line.trim_start_matches([' ', '\t', '"']).starts_with('#')
    };
    let header = text.split(['\r', '\n']).find(is_heading);
    let delimiter = header.unwrap_or_default().bytes().find(|byte| b",;\t".contains(byte)).unwrap_or(b',');
    let mut reader = csv::ReaderBuilder::new();
    reader.delimiter(delimiter).has_headers(false).flexible(true).trim(csv::Trim::All);
    let (mut columns, mut antennas) = (None::<Vec<_>>, Vec::new());
    let marks = Marks::new(delimiter);
    let (mut reader, mut record) = (reader.from_reader(text.as_bytes()), csv::StringRecord::new());
    let (mut counted, mut number, line_end) = (0, 1, if text.contains('\n') { '\n' } else { '\r' });
    while reader.read_record(&mut record)? {
        // The reader's own count is of the line where the last record ended.
        let after = record.position().map_or(0, |position| position.byte() as usize);
        let start = text.len() - text[after..].trim_start_matches(['\r', '\n']).len();
        number += text[std::mem::replace(&mut counted, start)..start].matches(line_end).count();
        let line = format!("line {number}");
        // A stray quote makes one cell of all the lines up to the next.
        let is_antenna = |line: &str| has_place(line.split(char::from(delimiter)));
        let lines = text[start..reader.position().byte() as usize].split(['\r', '\n']);
        ensure!(
            !lines.skip(1).any(is_antenna),
            "{line}: a quotation mark makes one cell of this and the next antennas' lines; close it, or take it out"
        );
        // One that would be an antenna but for its `#` may be meant as a name.
        let is_remark = record[0].starts_with('#') && (columns.is_none() || !has_place(record.iter()));
        if is_remark || record.iter().all(str::is_empty) {
            continue;
        }
        match &columns {
            None => columns = Some(columns_of(&record).context(line)?),
            Some(columns) => {
                let origin = Some(format!("{} {line}", path.file_name().unwrap_or_default().display()));
                let row = Row::new(columns, &record, &marks);
                let directory = path.parent().unwrap_or(path);
                antennas
                    .push(Antenna { origin, ..row.and_then(|row| row.antenna(directory)).context(line)? });
                crate::check_size(antennas.len(), 1)?;
            }
        }
    }
    ensure!(!antennas.is_empty(), "it needs a line that names the columns, and then a line for each antenna");
    marks.check()?;
    if let Some(total) = unnamed_total(&antennas) {
        bail!("{}: {TOTAL}", total.origin.as_deref().unwrap_or_default());
    }
    Ok(antennas)
}

/// The last line, if it alone has no name, and its place is the others' sum or mean.
fn unnamed_total(antennas: &[Antenna]) -> Option<&Antenna> {
    let (last, others) = antennas.split_last().filter(|(_, others)| others.len() > 1)?;
    let place = |antenna: &Antenna| antenna.position.clone().or(antenna.itrf.clone());
    let (own, places) = (place(last)?, others.iter().map(place).collect::<Option<Vec<_>>>()?);
    let is_sum_over = |divisor: f64| {
        (0..3).all(|axis| (places.iter().map(|it| it[axis]).sum::<f64>() / divisor - own[axis]).abs() < 0.01)
    };
    let is_only_unnamed = last.name.is_none() && others.iter().all(|antenna| antenna.name.is_some());
    (is_only_unnamed && (is_sum_over(1.0) || is_sum_over(others.len() as f64))).then_some(last)
}

/// Whether enough of these cells look like numbers for an antenna's place.
fn has_place<'a>(cells: impl Iterator<Item = &'a str>) -> bool {
    cells.filter(|cell| cell.trim().ends_with(|it: char| it.is_ascii_digit())).count() >= 3
}

/// Which of `.` and `,` is a table's decimal mark. The other would part thousands.
struct Marks {
    delimiter: u8,
    /// Once a number has shown it.
    decimal: OnceCell<char>,
    /// A number whose mark may part thousands.
    doubtful: OnceCell<String>,
    /// Whether there is one whose mark cannot.
    is_sure: Cell<bool>,
}

impl Marks {
    fn new(delimiter: u8) -> Self {
        let decimal = if delimiter == b',' { OnceCell::from('.') } else { OnceCell::new() };
        Self { delimiter, decimal, doubtful: OnceCell::new(), is_sure: Cell::new(false) }
    }

    fn note(&self, column: &str, cell: &str) -> Result<()> {
        for mark in cell.chars().filter(|&letter| ".,".contains(letter)) {
            let usual = self.decimal.get_or_init(|| mark);
            ensure!(
                *usual == mark,
                "`{column}` is {cell:.40?}, but the table's decimal mark is `{usual}`; leave out marks between thousands"
            );
            let (whole, part) = cell.trim_start_matches(['-', '+']).split_once(mark).unwrap_or_default();
            let may_part = (1..=3).contains(&whole.len()) && !whole.starts_with('0') && part.len() == 3;
            let is_usual = matches!((self.delimiter, mark), (b',', '.') | (b';', ','));
            if may_part && !is_usual && !["latitude", "longitude"].contains(&column) {
                _ = self.doubtful.set(cell.into());
            } else {
                self.is_sure.set(true);
            }
        }
        Ok(())
    }

    fn check(&self) -> Result<()> {
        match self.doubtful.get().filter(|_| !self.is_sure.get()) {
            Some(cell) => bail!(
                "nothing tells whether the mark in {cell:?} parts thousands; if so leave such marks out, and if not write \"{cell}0\""
            ),
            None => Ok(()),
        }
    }
}

/// `None` for a column with no heading.
fn columns_of(headings: &csv::StringRecord) -> Result<Vec<Option<&'static str>>> {
    let mut columns = Vec::new();
    for heading in headings {
        let lower = heading.to_lowercase();
        let mut words: Vec<_> =
            lower.split(|letter: char| !letter.is_alphanumeric()).filter(|word| !word.is_empty()).collect();
        words.retain(|word| !["antenna", "cable", "m", "deg"].contains(word));
        let column = COLUMNS.iter().find(|names| names.contains(&&*words.join("_"))).map(|names| names[0]);
        ensure!(
            column.is_some() || heading.is_empty(),
            "the column {heading:.40?} is none of {}",
            COLUMNS.iter().map(|names| names[0]).collect::<Vec<_>>().join(", ")
        );
        ensure!(column.is_none() || !columns.contains(&column), "the column {heading:?} is there twice");
        columns.push(column);
    }
    Ok(columns)
}

/// The cells of one line that are not empty.
struct Row<'a> {
    cells: BTreeMap<&'static str, &'a str>,
    marks: &'a Marks,
}

impl<'a> Row<'a> {
    fn new(
        columns: &[Option<&'static str>],
        record: &'a csv::StringRecord,
        marks: &'a Marks,
    ) -> Result<Self> {
        ensure!(
            !record[0].starts_with('#'),
            "it starts with `#`; delete the line to leave the antenna out, or else the `#`"
        );
        ensure!(
            !["total", "totals", "sum", "average", "mean"]
                .contains(&record[0].to_lowercase().trim_end_matches(':')),
            TOTAL
        );
        // Nothing tells which cell is missing, and all after it would be in the wrong column.
        let needed = columns.iter().rposition(|column| column.is_some_and(|name| name != "notes"));
        let needed = needed.map_or(0, |last| last + 1);
        ensure!(
            record.len() >= needed,
            "it has {} cells, and the heading has {needed}; add what is missing, or a `{}` for each empty cell",
            record.len(),
            char::from(marks.delimiter).escape_default()
        );
        let cell = |(index, cell): (usize, &'a str)| {
            let column = columns.get(index).copied().flatten();
            Ok((column.with_context(|| format!("{cell:.40?} is in no named column"))?, cell))
        };
        let mut cells = Vec::from_iter(record);
        // A name may have a `#` too, as in `dish #3`.
        let last = columns.iter().rposition(Option::is_some).unwrap_or(0);
        if let Some((before, _)) = record.get(last).and_then(|cell| cell.split_once(" # ")) {
            cells.splice(last.., [before.trim_end()]);
        }
        let cells = cells.into_iter().enumerate().filter(|(_, cell)| !cell.is_empty()).map(cell);
        Ok(Self { cells: cells.collect::<Result<_>>()?, marks })
    }

    fn numeral(&self, column: &str) -> Result<String> {
        let cell = self.cells.get(column).with_context(|| format!("it has no `{column}`"))?.replace('−', "-");
        self.marks.note(column, &cell)?;
        Ok(cell.replace(',', "."))
    }

    fn number(&self, column: &str) -> Result<f64> {
        let number = self.numeral(column)?.parse().ok().filter(|number: &f64| number.is_finite());
        number.with_context(|| {
            format!("`{column}` is {:.40?}, which is not a plain number", self.cells[column])
        })
    }

    fn has_any(&self, columns: &[&str]) -> bool {
        columns.iter().any(|column| self.cells.contains_key(column))
    }

    fn numbers(&self, columns: &[&str]) -> Result<Option<Vec<f64>>> {
        self.has_any(columns).then(|| columns.iter().map(|column| self.number(column)).collect()).transpose()
    }

    /// One value for both polarisations, or a list from a column for each.
    fn polarised(
        &self,
        [both, x, y]: [&str; 3],
        value: impl Fn(&str) -> Result<Value>,
    ) -> Result<Option<Value>> {
        match [both, x, y].map(|column| self.has_any(&[column])) {
            [false, false, false] => Ok(None),
            [true, false, false] => value(both).map(Some),
            [false, true, true] => Ok(Some(json!([value(x)?, value(y)?]))),
            _ => bail!("give either `{both}`, or both `{x}` and `{y}`"),
        }
    }

    /// An empty cell is no flag.
    fn flags(&self) -> Result<Option<Value>> {
        let flag = |column: &str| match self.cells.get(column).map(|cell| cell.to_lowercase()).as_deref() {
            None | Some("0" | "false" | "no") => Ok(false),
            Some("1" | "true" | "yes") => Ok(true),
            Some(cell) => bail!("`{column}` is {cell:.40?}; write yes or no, true or false, or 1 or 0"),
        };
        let (both, x, y) = (flag("flagged")?, flag("flagged_x")?, flag("flagged_y")?);
        Ok(Some(if both || !(x || y) { json!(both) } else { json!([x, y]) }))
    }

    fn antenna(&self, directory: &Path) -> Result<Antenna> {
        let geodetic = || {
            anyhow::Ok((
                Angle::Text(self.numeral("latitude")?),
                Angle::Text(self.numeral("longitude")?),
                self.number("height")?,
            ))
        };
        let number = |cell: &&str| {
            cell.parse()
                .with_context(|| format!("`number` is {cell:.40?}, which is not a whole number from 0"))
        };
        let recording = |column: &str| {
            Ok(json!({ "kind": "recording", "path": directory.join(self.cells[column]).to_string_lossy() }))
        };
        let mut antenna = Antenna {
            name: self.cells.get("name").map(|&name| name.into()),
            number: self.cells.get("number").map(number).transpose()?,
            position: self.numbers(&["east", "north", "up"])?,
            itrf: self.numbers(&["x", "y", "z"])?,
            geodetic: self.has_any(&["latitude", "longitude", "height"]).then(geodetic).transpose()?,
            delay_ns: self.polarised(["delay_ns", "delay_x_ns", "delay_y_ns"], |column| {
                Ok(self.number(column)?.into())
            })?,
            flagged: self.flags()?,
            input: self.polarised(["recording", "recording_x", "recording_y"], recording)?,
            origin: None,
        };
        ensure!(
            [antenna.position.is_some(), antenna.itrf.is_some(), antenna.geodetic.is_some()]
                .map(u8::from)
                .iter()
                .sum::<u8>()
                == 1,
            "give its place once: as east, north and up; as x, y and z; or as latitude, longitude and height"
        );
        if self.has_any(LIVE.as_flattened()) {
            ensure!(antenna.input.is_none(), "it has both a recording and a sender");
            antenna.input = Some(self.live_input()?);
        }
        Ok(antenna)
    }

    /// One for all polarisations, or a list if any column is for one of them.
    fn live_input(&self) -> Result<Value> {
        let (mut x, mut y, mut is_split) = (json!({ "kind": "live" }), json!({ "kind": "live" }), false);
        for columns @ [key, ..] in LIVE {
            let value = |column: &str| {
                let cell = self.cells[column];
                Ok(if key == "listeners" { cell.split_whitespace().collect() } else { cell.into() })
            };
            let Some(given) = self.polarised(columns, value)? else { continue };
            let is_shared = self.has_any(&[key]);
            [x[key], y[key]] =
                [0, 1].map(|index| if is_shared { given.clone() } else { given[index].clone() });
            is_split |= !is_shared;
        }
        Ok(if is_split { json!([x, y]) } else { x })
    }
}
