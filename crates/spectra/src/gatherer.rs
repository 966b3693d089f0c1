//! Joining packets of many inputs into frames of one.
//!
//! A packet may have under a hundred bytes of each input, and the journal's work goes by frames. So the packets of a few
//! milliseconds fill a **sheet**, which is then cut into its inputs. A sheet that stays unfinished gives just what it has,
//! so another listener can fill a hole of one packet.
//!
//! The journal tells a frame whose time is wrong by the right frame that comes for that time. It cannot see into a sheet,
//! so there two packets for one time leave a gap.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::turn::Turner;
use crate::{Format, Packet, Spectra};

/// A sheet has about this much of each input, unless that would last too long.
const FRAME_BYTES: u64 = 16_384;
const LONGEST_SHEET: f64 = 0.008;
/// A packet of one input's whole tiles is a frame as it is, if it has this much.
const FEWEST_BYTES: usize = 512;
/// An unfinished sheet waits this long after its last packet. One that comes later makes a frame of its own.
const PATIENCE: Duration = Duration::from_millis(10);
const MOST_INPUTS: usize = 1024;
/// These bound the memory, whatever times the packets claim.
const MOST_OPEN_BYTES: usize = 64 << 20;
const MOST_SPARES: usize = 32;
const MOST_REMEMBERED: usize = 1 << 18;
/// Packets of other channels are no fault while some of the right ones come this often.
const LATELY: Duration = Duration::from_secs(1);

/// Consecutive bytes of one input's stream.
pub struct Run<'a> {
    /// The input.
    pub station: u16,
    /// The bytes that it would have given from 1970 to the first of these.
    pub position: u64,
    /// An even number.
    pub bytes: &'a [u8],
    /// Who sent them.
    pub sender: SocketAddr,
    /// When the last packet of their sheet came.
    pub at: Duration,
}

/// The first input of some packets, how many they have, and their sender.
type Source = (u16, usize, SocketAddr);

struct Sheet {
    number: u64,
    /// `[value][input]`, and anything where nothing was heard.
    table: Vec<u8>,
    /// The values that it has, in order and apart.
    heard: Vec<Range<usize>>,
    /// Where those of its last packet end.
    last: usize,
    at: Duration,
}

impl Sheet {
    fn has_any(&self, values: &Range<usize>) -> bool {
        self.heard
            .get(self.heard.partition_point(|it| it.end <= values.start))
            .is_some_and(|it| it.start < values.end)
    }

    fn remove(&mut self, values: &Range<usize>) {
        let sides =
            |it: &Range<usize>| [it.start..it.end.min(values.start), it.start.max(values.end)..it.end];
        self.heard = self.heard.iter().flat_map(sides).filter(|it| !it.is_empty()).collect();
    }

    fn add(&mut self, values: Range<usize>) {
        let first = self.heard.partition_point(|it| it.end < values.start);
        let touching = first..self.heard.partition_point(|it| it.start <= values.end);
        let all = self.heard[touching.clone()]
            .iter()
            .fold(values, |all, it| all.start.min(it.start)..all.end.max(it.end));
        if touching.len() == 1 { self.heard[first] = all } else { _ = self.heard.splice(touching, [all]) }
    }
}

/// The checksums of the packets that have lately come, by their first input and sheet. The later ones are in the first map.
///
/// A repeat would be cut otherwise than the first was, and so look like other samples for the same time.
#[derive(Default)]
struct Repeats {
    seen: [BTreeMap<(u16, u64), Vec<u32>>; 2],
    count: usize,
    since: Duration,
}

impl Repeats {
    fn is_new(&mut self, key: (u16, u64), packet: &Packet, now: Duration, memory: Duration) -> bool {
        if now > self.since + memory || self.count == MOST_REMEMBERED {
            (self.seen[1], self.count, self.since) = (std::mem::take(&mut self.seen[0]), 0, now);
        }
        let mut hasher = crc32fast::Hasher::new_with_initial((packet.tile << 20 ^ packet.first_value) as u32);
        hasher.update(packet.values);
        let (checksum, [later, earlier]) = (hasher.finalize(), &mut self.seen);
        let seen = later.entry(key).or_insert_with(|| earlier.remove(&key).unwrap_or_default());
        let is_new = !seen.contains(&checksum);
        seen.extend(is_new.then_some(checksum));
        self.count += 1;
        is_new
    }
}

/// What cuts sheets up.
struct Cutter {
    spectra: Spectra,
    /// Those that are wanted, in order.
    stations: Vec<u16>,
    /// In a sheet.
    tiles: u64,
    turner: Turner,
    spares: Vec<Vec<u8>>,
    open_bytes: usize,
}

impl Cutter {
    fn wanted(&self, first: u16, inputs: usize) -> &[u16] {
        let later = &self.stations[self.stations.partition_point(|&it| it < first)..];
        &later[..later.partition_point(|&it| usize::from(it - first) < inputs)]
    }

    fn sheet_values(&self) -> usize {
        self.tiles as usize * self.spectra.tile() * self.spectra.stride
    }

    fn open(&mut self, number: u64, inputs: usize, at: Duration) -> Sheet {
        let mut table = self.spares.pop().unwrap_or_default();
        table.resize(self.sheet_values() * inputs * self.spectra.value_bytes(), 0);
        self.open_bytes += table.len();
        Sheet { number, table, heard: Vec::new(), last: 0, at }
    }

    fn cut(&mut self, (first, inputs, sender): Source, sheet: Sheet, take: &mut impl FnMut(Run)) {
        let (cell, mut turner) = (self.spectra.value_bytes(), std::mem::take(&mut self.turner));
        let origin = self.spectra.origin() + sheet.number * self.tiles * self.spectra.tile_bytes();
        // The journal counts pairs of bytes.
        let runs = sheet.heard.iter().map(|it| (it.start * cell).next_multiple_of(2)..(it.end * cell) & !1);
        for Range { start, end } in runs.filter(|it| !it.is_empty()) {
            let (position, at) = (origin + start as u64, sheet.at);
            let mut take = |input: usize, bytes: &[u8]| {
                take(Run { station: first + input as u16, position, bytes, sender, at })
            };
            let wanted = self.wanted(first, inputs).iter().map(|&it| usize::from(it - first));
            turner.columns(&sheet.table[start * inputs..end * inputs], cell, inputs, wanted, &mut take);
        }
        (self.turner, self.open_bytes) = (turner, self.open_bytes - sheet.table.len());
        self.spares.extend((self.spares.len() < MOST_SPARES).then_some(sheet.table));
    }

    /// Cuts a source's sheets in the order in which they began, up to one that may yet be finished.
    fn cut_ready(
        &mut self,
        source: Source,
        sheets: &mut VecDeque<Sheet>,
        now: Duration,
        take: &mut impl FnMut(Run),
    ) {
        let all = self.sheet_values();
        // If its end came early, the right packet for that may be next.
        let is_ready =
            |it: &mut Sheet| it.last == all && it.heard.first() == Some(&(0..all)) || it.at + PATIENCE <= now;
        while let Some(sheet) = sheets.pop_front_if(is_ready) {
            self.cut(source, sheet, take);
        }
    }
}

/// One listener's unfinished sheets.
pub struct Gatherer {
    format: &'static dyn Format,
    cutter: Cutter,
    open: BTreeMap<Source, VecDeque<Sheet>>,
    repeats: Repeats,
    memory: Duration,
    kept_at: Option<Duration>,
    frame: Vec<u8>,
}

impl Gatherer {
    /// It wants no input yet. It fails if this program lacks the format.
    pub fn new(spectra: &Spectra) -> Result<Self> {
        spectra.check()?;
        let longest = (LONGEST_SHEET * spectra.channel_width()) as u64 / spectra.tile() as u64;
        let tiles = FRAME_BYTES.div_ceil(spectra.tile_bytes()).min(longest).max(1);
        let (stations, turner, spares, open, repeats, memory) = Default::default();
        Ok(Self {
            format: crate::formats::named(&spectra.format)?,
            cutter: Cutter { spectra: spectra.clone(), stations, tiles, turner, spares, open_bytes: 0 },
            open,
            repeats,
            memory,
            kept_at: None,
            frame: Vec::new(),
        })
    }

    /// Says which inputs it wants, in order, and for how long a packet can be of use.
    pub fn listen_to(&mut self, stations: Vec<u16>, lateness: Duration) {
        (self.cutter.stations, self.memory) = (stations, lateness + LATELY);
    }

    /// What a datagram holds, with the stations of its inputs. `date` is the Unix second.
    pub fn decode<'a>(
        &self,
        datagram: &'a [u8],
        date: u64,
    ) -> Result<Option<(Packet<'a>, RangeInclusive<u16>)>> {
        let spectra = &self.cutter.spectra;
        let Some(packet) = self.format.decode(datagram, spectra, date)? else { return Ok(None) };
        let Packet { first_input, inputs, tile, tiles, first_value, values } = packet;
        ensure!((1..=MOST_INPUTS).contains(&inputs), "it has {inputs} inputs, not 1 to {MOST_INPUTS}");
        let end = first_input.checked_add(inputs as u64).filter(|&end| end <= 1 << 16);
        let end =
            end.with_context(|| format!("its inputs begin at {first_input}, and stations end at 65535"))?;
        ensure!(
            (1..=values.len()).contains(&tiles)
                && values.len().is_multiple_of(tiles * inputs * spectra.value_bytes()),
            "its {} bytes are no whole number of values for {inputs} inputs",
            values.len()
        );
        ensure!(
            tile < spectra.tile_at(u32::MAX) && first_value < 1 << 60,
            "its time is after 2106, so it counts from another `sync_time`, or is damaged"
        );
        Ok(Some((packet, first_input as u16..=(end - 1) as u16)))
    }

    /// Takes what [`Gatherer::decode`] gave of a datagram that came at `now`, and gives the runs that are then ready.
    pub fn hear(
        &mut self,
        packet: Packet,
        sender: SocketAddr,
        now: Duration,
        take: &mut impl FnMut(Run),
    ) -> Result<()> {
        let Packet { first_input, inputs, tile, tiles, first_value, values } = packet;
        let (cutter, source) = (&mut self.cutter, (first_input as u16, inputs, sender));
        let (step, per_tile) = (inputs * cutter.spectra.value_bytes(), cutter.spectra.tile());
        let (row, band) = (values.len() / tiles / step, cutter.spectra.kept_values());
        let kept = first_value.max(band.start)..(first_value + row as u64).min(band.end);
        if kept.is_empty() {
            let [first, last] = [first_value, first_value + row as u64 - 1].map(|it| it / per_tile as u64);
            ensure!(
                self.kept_at.is_some_and(|at| now < at + LATELY),
                "it has channels {first} to {last}, and the map has {}",
                cutter.spectra
            );
            return Ok(());
        }
        self.kept_at = Some(now);
        let tile_values = per_tile * cutter.spectra.stride;
        // Whole tiles lie in the stream just as in the packet.
        let is_whole = row == tile_values && kept.end - kept.start == row as u64;
        if is_whole && inputs == 1 && !cutter.wanted(source.0, 1).is_empty() && values.len() >= FEWEST_BYTES {
            self.frame.resize(values.len(), 0);
            cutter.spectra.recode(values, &mut self.frame);
            let position = cutter.spectra.origin() + tile * cutter.spectra.tile_bytes();
            take(Run { station: source.0, position, bytes: &self.frame, sender, at: now });
            return Ok(());
        } else if !self.repeats.is_new((source.0, tile / cutter.tiles), &packet, now, self.memory) {
            return Ok(());
        }
        let (skipped, count) = ((kept.start - first_value) as usize, (kept.end - kept.start) as usize);
        let place = (kept.start - band.start) as usize;
        let padding = if kept.end == band.end { tile_values - place - count } else { 0 };
        let (sheets, mut done) = (self.open.entry(source).or_default(), 0);
        while done < tiles {
            let (number, within) = ((tile + done as u64) / cutter.tiles, (tile + done as u64) % cutter.tiles);
            let more = if is_whole { (tiles - done).min((cutter.tiles - within) as usize) } else { 1 };
            let start = within as usize * tile_values + place;
            let new = start..start + more * count + padding;
            let at = sheets.iter().rposition(|it| it.number == number).unwrap_or_else(|| {
                sheets.push_back(cutter.open(number, inputs, now));
                sheets.len() - 1
            });
            let sheet = &mut sheets[at];
            let (to, rest) = sheet.table[new.start * step..new.end * step].split_at_mut(more * count * step);
            cutter.spectra.recode(&values[(done * row + skipped) * step..], to);
            rest.fill(0);
            sheet.last = new.end;
            if sheet.has_any(&new) {
                sheet.remove(&new)
            } else {
                sheet.add(new)
            }
            (sheet.at, done) = (sheet.at.max(now), done + more);
        }
        cutter.cut_ready(source, sheets, now, take);
        if cutter.open_bytes > MOST_OPEN_BYTES {
            self.tick(Duration::MAX, take);
        }
        Ok(())
    }

    /// Gives the runs that have waited long enough, and says when the earliest of the others came.
    pub fn tick(&mut self, now: Duration, take: &mut impl FnMut(Run)) -> Option<Duration> {
        self.open.retain(|&source, sheets| {
            self.cutter.cut_ready(source, sheets, now, take);
            !sheets.is_empty()
        });
        self.open.values().flatten().map(|it| it.at).min()
    }
}
