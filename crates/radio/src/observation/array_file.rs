//! The TOML file that describes an observatory's own array.

use std::path::Path;

use jiff::Timestamp;
use kahn_process::Params;
use kahn_process::prelude::*;

use super::inputs::Input;
use super::{Instrument, Site, Tuning, check_size};
use crate::Flagging;
use crate::band::{Band, Sideband};
use crate::search::SearchRequest;
use crate::sky::{Catalogue, Field, Layout, Source, steady_blocks};
use crate::units::FULL_INTEGRATION;

const VERSION: u32 = 1;
const MOST_SOURCES: usize = 64;
/// In metres. Farther antennas are more likely given in Earth-centred coordinates than meant.
const FARTHEST: f64 = 100e3;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArrayFile {
    version: Option<u32>,
    latitude: f64,
    longitude: f64,
    #[serde(default)]
    height: f64,
    #[serde(default)]
    ut1_offset: f64,
    /// A TOML date and time, or a string that holds one.
    start: Option<toml::Value>,
    sample_rate: Option<f64>,
    #[serde(alias = "center_frequency")]
    centre_frequency: Option<f64>,
    sideband: Option<Sideband>,
    wideband: Option<bool>,
    #[serde(default)]
    search: SearchRequest,
    #[serde(default)]
    flagging: Flagging,
    antennas: Vec<Antenna>,
    #[serde(default)]
    sources: Vec<SkySource>,
    beams: Vec<Beam>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Antenna {
    position: Vec<f64>,
    input: Option<Params>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SkySource {
    ra: f64,
    dec: f64,
    flux: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Beam {
    ra: f64,
    dec: f64,
}

impl ArrayFile {
    /// Reads a file, and gives its antennas' inputs too.
    pub fn load(path: &Path) -> Result<(Self, Vec<Input>)> {
        let text = std::fs::read_to_string(path)?;
        let file: Self = toml::from_str(&text)?;
        ensure!(
            file.version.is_none_or(|version| version == VERSION),
            "this kahn reads only `version = {VERSION}`"
        );
        check_size(file.antennas.len(), file.beams.len())?;

        let directory = path.parent().unwrap_or(Path::new("."));
        let input = |(number, antenna): (usize, &Antenna)| {
            ensure!(
                antenna.position.len() == 3 && antenna.position.iter().all(|metres| metres.abs() <= FARTHEST),
                "antenna {number}: `position` is three numbers: metres east, north and up from the site, up to 100 km"
            );
            let input = antenna.input.clone().map(|table| Input::parse(table, directory));
            input.unwrap_or(Ok(Input::Generator {})).with_context(|| format!("antenna {number}"))
        };
        let inputs = file.antennas.iter().enumerate().map(input).collect::<Result<Vec<_>>>()?;
        // Parsing text names the line of a fault, but drops the surplus values of a list. This refuses them.
        text.parse::<toml::Table>()?.try_into::<Self>()?;
        Ok((file, inputs))
    }

    pub fn tuning(&self) -> Tuning {
        Tuning {
            sample_rate: self.sample_rate,
            centre_frequency: self.centre_frequency,
            sideband: self.sideband,
        }
    }

    pub fn start(&self) -> Result<Option<Timestamp>> {
        let text = self.start.as_ref().map(|start| match start {
            toml::Value::Datetime(start) => start.to_string(),
            start => start.as_str().unwrap_or_default().to_owned(),
        });
        text.map(|text| text.parse().context("`start` must be like 2027-01-05T14:00:00Z")).transpose()
    }

    /// `is_wideband` holds unless the file says otherwise.
    pub fn instrument(
        &self,
        band: Band,
        start: Option<Timestamp>,
        integration: Option<u64>,
        is_wideband: bool,
    ) -> Result<Instrument> {
        let site = self.site(start.context("it has no `start`; add one, or give --start")?)?;
        let position = |antenna: &Antenna| std::array::from_fn(|axis| antenna.position[axis]);
        let positions: Vec<_> = self.antennas.iter().map(position).collect();
        self.flagging.check().context("in `flagging`")?;
        Ok(Instrument {
            band,
            integration: integration.unwrap_or(steady_blocks(band, &positions).min(FULL_INTEGRATION)),
            layout: Layout::Listed(positions),
            field: Field::Listed(self.catalogue(site, self.wideband.unwrap_or(is_wideband))?),
            search: self.search.settle(band).context("in `search`")?,
            flagging: self.flagging.clone(),
            site: Some(site),
        })
    }

    fn site(&self, start: Timestamp) -> Result<Site> {
        let &Self { latitude, longitude, height, ut1_offset, .. } = self;
        ensure!(latitude.abs() <= 90.0, "`latitude` is in degrees, from -90 to 90");
        ensure!(longitude.abs() <= 360.0, "`longitude` is in degrees, from -360 to 360");
        ensure!(height.abs() <= FARTHEST, "`height` is in metres, up to 100 km");
        ensure!(ut1_offset.abs() <= 100.0, "`ut1_offset` is UT1 less UTC, in seconds, up to 100");
        Ok(Site { latitude, longitude, height, ut1_offset, start: start.as_duration().as_secs_f64() })
    }

    fn catalogue(&self, site: Site, wideband: bool) -> Result<Catalogue> {
        ensure!(self.sources.len() <= MOST_SOURCES, "a sky model has at most {MOST_SOURCES} sources");
        let direction = |what: &str, number: usize, ra: f64, dec: f64| {
            ensure!(ra.abs() <= 360.0 && dec.abs() <= 90.0, "{what} {number}: `ra` and `dec` are in degrees");
            Ok(site.direction(ra, dec))
        };
        let source = |(number, &SkySource { ra, dec, flux })| {
            ensure!(
                flux > 0.0 && flux <= 10.0,
                "source {number}: `flux` is a fraction of one antenna's noise, up to 10"
            );
            Ok(Source { direction: direction("source", number, ra, dec)?, flux })
        };
        let beam = |(number, &Beam { ra, dec })| direction("beam", number, ra, dec);
        Ok(Catalogue {
            sources: self.sources.iter().enumerate().map(source).collect::<Result<_>>()?,
            beams: self.beams.iter().enumerate().map(beam).collect::<Result<_>>()?,
            pole: Some(site.pole()),
            wideband,
        })
    }
}
