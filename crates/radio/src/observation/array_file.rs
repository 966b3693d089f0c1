//! The TOML file that describes an observatory's own array.
//!
//! The design is explained in `journal/decisions/array-file.md`.

use std::path::{Path, PathBuf};

use jiff::Timestamp;
use kahn_process::prelude::*;
use kahn_spectra::{Spectra, Stated};

use super::angle::Angle;
use super::antennas::{self, Antennas, FARTHEST};
use super::changes::{Changes, Replacements, Tap};
use super::gain_file::GainFile;
use super::geodesy::Place;
use super::inputs::Input;
use super::{Instrument, Site, Tuning, antenna_table, usual_integration};
use crate::band::{Band, Sideband};
use crate::search::SearchRequest;
use crate::sky::{Catalogue, Field, Layout, Source, steady_blocks};
use crate::{Flagging, PacketInputs, check_size, count_inputs};

const VERSION: u32 = 1;
const MOST_SOURCES: usize = 64;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArrayFile {
    version: Option<u32>,
    latitude: Option<Angle>,
    longitude: Option<Angle>,
    height: Option<f64>,
    ut1_offset: Option<f64>,
    /// A TOML date and time, or a string that holds one.
    start: Option<toml::Value>,
    sample_rate: Option<f64>,
    #[serde(alias = "center_frequency")]
    centre_frequency: Option<f64>,
    sideband: Option<Sideband>,
    pub channels: Option<usize>,
    #[serde(alias = "polarizations")]
    pub polarisations: Option<usize>,
    pub spectra: Option<Stated>,
    pub integration_seconds: Option<f64>,
    pub packet_inputs: Option<PacketInputs>,
    #[serde(alias = "phase_center")]
    phase_centre: Option<Pointing>,
    pub wideband: Option<bool>,
    #[serde(default)]
    search: SearchRequest,
    #[serde(default)]
    flagging: Flagging,
    gains: Option<GainFile>,
    antennas: Antennas,
    /// That of every antenna that names none.
    input: Option<serde_json::Value>,
    #[serde(default)]
    sources: Vec<SkySource>,
    beams: Vec<Pointing>,
    #[serde(default)]
    replace: Replacements,
    #[serde(default)]
    taps: Vec<Tap>,
    /// Where its relative paths start.
    #[serde(skip)]
    directory: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SkySource {
    ra: Angle,
    dec: Angle,
    flux: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Pointing {
    ra: Angle,
    dec: Angle,
}

impl ArrayFile {
    /// Reads a file, and its table of antennas if it names one.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)?;
        let mut file: Self = toml::from_str(&text)?;
        ensure!(
            file.version.is_none_or(|version| version == VERSION),
            "this kahn reads only `version = {VERSION}`"
        );
        // Parsing text names the line of a fault, but drops the surplus values of a list. This refuses them.
        text.parse::<toml::Table>()?.try_into::<Self>()?;
        file.directory = std::path::absolute(path)?.parent().context("it is no file")?.into();
        if let Some(table) = &file.antennas.table {
            file.antennas.listed =
                antenna_table::read(&file.directory.join(table)).with_context(|| table.clone())?;
        }
        if file.antennas.table.is_some() && file.input.is_none() {
            let listed = &file.antennas.listed;
            antennas::each(listed, |antenna| {
                ensure!(
                    antenna.input.is_some() || listed.iter().all(|other| other.input.is_none()),
                    "it has no recording or sender, though others have. Fill that in, or delete the line. To simulate \
                     such antennas, give the array file `input = {{ kind = \"generator\" }}`"
                );
                Ok(())
            })?;
        }
        check_size(file.antennas.listed.len(), file.beams.len())?;
        Ok(file)
    }

    /// Each polarisation of each antenna.
    pub fn inputs(&self, band: Band) -> Result<Vec<Input>> {
        count_inputs(band, self.antennas.listed.len(), 1)?;
        let inputs = antennas::each(&self.antennas.listed, |antenna| {
            antenna.inputs(band, self.input.as_ref(), &self.directory)
        })?;
        Ok(inputs.into_iter().flatten().collect())
    }

    /// The number of each input's antenna, or none if the file gives no names or numbers.
    pub fn numbers(&self, band: Band) -> Result<Vec<u32>> {
        let numbers = antennas::labels(&self.antennas.listed, band)?.numbers;
        Ok(numbers.into_iter().flat_map(|number| vec![number; band.polarisations]).collect())
    }

    pub fn changes(self) -> Changes {
        Changes { replace: self.replace, taps: self.taps }.with_paths_from(&self.directory)
    }

    pub fn tuning(&self) -> Tuning {
        Tuning {
            sample_rate: self.sample_rate,
            centre_frequency: self.centre_frequency,
            sideband: self.sideband,
        }
    }

    /// What the antennas send, unless that is samples.
    pub fn settled_spectra(&self, band: Band) -> Result<Option<Spectra>> {
        let settled = self.spectra.as_ref().map(|stated| stated.settle(band.channels, band.polarisations));
        settled.transpose().context("in `spectra`")
    }

    pub fn start(&self) -> Result<Option<Timestamp>> {
        let text = self.start.as_ref().map(|start| match start {
            toml::Value::Datetime(start) => start.to_string(),
            start => start.as_str().unwrap_or_default().to_owned(),
        });
        text.map(|text| text.parse().context("`start` must be like 2027-01-05T14:00:00Z")).transpose()
    }

    pub fn instrument(
        &self,
        band: Band,
        start: Option<Timestamp>,
        integration: Option<u64>,
        is_wideband: bool,
    ) -> Result<Instrument> {
        let mut site = self.site(start.context("it has no `start`; add one, or give --start")?)?;
        let spectra = self.settled_spectra(band)?;
        site.start += spectra.as_ref().map_or(0.0, |spectra| spectra.seconds_to_tile(site.start as u32));
        let place = Place { latitude: site.latitude, longitude: site.longitude, height: site.height };
        let positions = antennas::each(&self.antennas.listed, |antenna| antenna.position(place))?;
        self.flagging.check(band).context("in `flagging`")?;
        let instrument = Instrument {
            band,
            integration: integration.unwrap_or(steady_blocks(band, &positions).min(usual_integration(band))),
            layout: Layout::Listed(positions),
            field: Field::Listed(self.catalogue(site, is_wideband)?),
            search: self.search.settle(band).context("in `search`")?,
            flagging: self.flagging.clone(),
            site: Some(site),
            labels: antennas::labels(&self.antennas.listed, band)?,
            given: None,
            spectra,
        };
        let given = self
            .gains
            .as_ref()
            .map(|file| file.read(&self.directory, &instrument, &self.antennas.listed))
            .transpose()?;
        Ok(Instrument { given, ..instrument })
    }

    fn site(&self, start: Timestamp) -> Result<Site> {
        let Place { latitude, longitude, height } = match (&self.latitude, &self.longitude) {
            (Some(latitude), Some(longitude)) => Place::new(latitude, longitude, self.height.unwrap_or(0.0))?,
            (None, None) if self.height.is_none() => antennas::middle(&self.antennas.listed)?,
            _ => bail!("give both `latitude` and `longitude`"),
        };
        let (ut1_offset, ut1_error) =
            self.ut1_offset.map_or((0.0, Some(Site::MOST_UT1_OFFSET)), |given| (given, None));
        ensure!(height.abs() <= FARTHEST, "`height` is in metres, up to 100 km");
        ensure!(ut1_offset.abs() <= 100.0, "`ut1_offset` is UT1 less UTC, in seconds, up to 100");
        Ok(Site {
            latitude,
            longitude,
            height,
            ut1_offset,
            ut1_error,
            start: start.as_duration().as_secs_f64(),
        })
    }

    fn catalogue(&self, site: Site, wideband: bool) -> Result<Catalogue> {
        ensure!(self.sources.len() <= MOST_SOURCES, "a sky model has at most {MOST_SOURCES} sources");
        let direction = |what: String, ra: &Angle, dec: &Angle| {
            let direction =
                || anyhow::Ok(site.direction(ra.right_ascension()?, dec.degrees("dec", 90.0, "NS")?));
            direction().context(what)
        };
        let source = |(number, &SkySource { ref ra, ref dec, flux })| {
            ensure!(
                flux > 0.0 && flux <= 10.0,
                "source {number}: `flux` is a fraction of one antenna's noise, up to 10"
            );
            Ok(Source { direction: direction(format!("source {number}"), ra, dec)?, flux })
        };
        let beam =
            |(number, Pointing { ra, dec }): (usize, &Pointing)| direction(format!("beam {number}"), ra, dec);
        let centre = |Pointing { ra, dec }: &Pointing| direction("`phase_centre`".into(), ra, dec);
        Ok(Catalogue {
            sources: self.sources.iter().enumerate().map(source).collect::<Result<_>>()?,
            beams: self.beams.iter().enumerate().map(beam).collect::<Result<_>>()?,
            pole: Some(site.pole()),
            wideband,
            phase_centre: self.phase_centre.as_ref().map(centre).transpose()?,
        })
    }
}
