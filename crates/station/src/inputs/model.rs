//! Reads the files that stand whole: the settings, the network, the devices, the forecast and the lists.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use agent::Tie;
use documents::Files;
use grid::{Area, AreaFiles, Conditions, Error, Reference, Result};
use summary::Digest;

use super::arrival::Arrivals;
use super::figures::Figures;
use super::{FORECAST, OUTAGES, SWITCHING, lists, succession};

#[derive(Clone)]
pub struct Inputs {
    pub area: Arc<Area>,
    /// The [`AreaFiles::digest`] of the files that `area` was read from.
    pub files: Digest,
    pub figures: Figures,
    pub branches: BTreeMap<usize, bool>,
    /// What `switching.csv` calls those.
    pub switched: Vec<Reference>,
    /// Why a new one like it is refused, if it is read as an earlier release did.
    pub misread_switching: Option<String>,
    pub spare: BTreeMap<&'static str, grid::table::Spare>,
    /// The row of each tie's branch.
    pub ties: BTreeMap<String, usize>,
    pub outages: BTreeSet<String>,
    pub network_file: String,
    most_mw: Arc<OnceLock<f64>>,
}

impl Inputs {
    /// The most that the area could exchange.
    pub(super) fn most_mw(&self) -> f64 {
        let most = || agent::limits(&self.area).map_or(f64::INFINITY, |it| it.p_mw[1]);
        *self.most_mw.get_or_init(most)
    }
}

#[derive(Clone, Copy)]
pub struct Reader<'a> {
    /// The area that this process's certificate names.
    pub area: &'a str,
    pub ties: &'a [Tie],
    pub arrivals: &'a Arrivals,
    /// What a new model is judged against while the accepted one doesn't fit the config file.
    pub misfit: Option<&'a Inputs>,
}

impl documents::Reader for Reader<'_> {
    type Value = Inputs;

    fn parse(
        &self,
        files: &Files,
        previous: Option<(&Files, &Inputs)>,
    ) -> std::result::Result<Inputs, String> {
        self.read(files, previous).map_err(|it| it.to_string())
    }

    fn admit(
        &self,
        name: &str,
        inputs: &Inputs,
        previous: Option<&Inputs>,
    ) -> std::result::Result<(), String> {
        match (name, previous) {
            (FORECAST, Some(previous)) => {
                self.arrivals.admit_forecast(inputs, previous)?;
                succession::admit_periods(inputs)
            }
            (FORECAST, None) => Ok(()),
            (SWITCHING | OUTAGES, _) => {
                succession::admit_list(name, inputs, previous.or(self.misfit))
            }
            (AreaFiles::DEVICES, _) => {
                admit_ids(inputs, previous.or(self.misfit))?;
                succession::admit_model(name, inputs, previous.or(self.misfit))
            }
            _ => succession::admit_model(name, inputs, previous.or(self.misfit)),
        }
    }
}

/// Any text is an id, so a row that was commented out would count in full. `#3` is only a number.
fn admit_ids(inputs: &Inputs, previous: Option<&Inputs>) -> std::result::Result<(), String> {
    let is_comment = |id: &&String| {
        let is_numbered = |rest: &str| rest.starts_with(|it: char| it.is_ascii_digit());
        id.starts_with("//")
            || id
                .strip_prefix(['#', '%'])
                .is_some_and(|it| !is_numbered(it))
    };
    let comments = |it: &Inputs| {
        Vec::from_iter(
            it.area
                .devices
                .iter()
                .map(|it| &it.id)
                .filter(is_comment)
                .cloned(),
        )
    };
    let known = previous.map(comments).unwrap_or_default();
    let new = comments(inputs).into_iter().find(|it| !known.contains(it));
    new.map_or(Ok(()), |id| {
        Err(format!(
            "{}: the row of {id:?} looks commented out, but would count. Remove it, or give it another id",
            AreaFiles::DEVICES
        ))
    })
}

impl Reader<'_> {
    fn read(&self, files: &Files, previous: Option<(&Files, &Inputs)>) -> Result<Inputs> {
        let before = previous.map(|it| it.1);
        let (area, digest) = model(files, previous)?;
        if area.settings.id != self.area {
            let cause = format!(
                "its id is {}, but the certificate is for {}",
                area.settings.id, self.area
            );
            return Err(Error::new(AreaFiles::SETTINGS, "", cause));
        }
        let ties = (self.ties.iter()).map(|it| Ok((it.tie.clone(), it.row(&area)?)));
        let ties = ties.collect::<Result<_>>()?;
        let (switching, misread_switching) = lists::switching(files, &area, &ties)?;
        let same_devices = before.filter(|it| Arc::ptr_eq(&it.area.devices, &area.devices));
        let same_model = before.filter(|it| it.files == digest);
        let switched = Vec::from_iter(switching.values().map(|it| it.0.clone()));
        let inputs = Inputs {
            figures: same_devices
                .map_or_else(|| Figures::of(&area.devices), |it| it.figures.clone()),
            most_mw: same_model.map(|it| it.most_mw.clone()).unwrap_or_default(),
            files: digest,
            network_file: AreaFiles::network_file(&files[AreaFiles::SETTINGS].bytes)?,
            branches: switching.iter().map(|(row, it)| (*row, it.1)).collect(),
            switched,
            misread_switching: misread_switching.map(|it| it.to_string()),
            spare: lists::spare(files)?,
            ties,
            outages: lists::outages(files, &area)?,
            area,
        };
        if !inputs.branches.is_empty() {
            let mut switched = Conditions::new(inputs.area.forecast.start, 1);
            switched.branches = inputs.branches.clone();
            let day = inputs.area.day(&switched);
            day.map_err(|error| Error::new(SWITCHING, "", error))?;
        }
        Ok(inputs)
    }
}

pub fn area_files(files: &Files) -> Result<AreaFiles> {
    let bytes = |name: &str| files.get(name).map(|file| file.bytes.to_vec());
    let required = |name: &str| bytes(name).ok_or_else(|| Error::new(name, "", "it is missing"));
    let settings = required(AreaFiles::SETTINGS)?;
    Ok(AreaFiles {
        network: required(&AreaFiles::network_file(&settings)?)?,
        devices: bytes(AreaFiles::DEVICES),
        profiles: required(FORECAST)?,
        settings,
    })
}

/// The area and its files' digest. It parses only what has changed.
fn model(files: &Files, previous: Option<(&Files, &Inputs)>) -> Result<(Arc<Area>, Digest)> {
    let kept = previous.filter(|(before, _)| {
        let mut names = files.keys().chain(before.keys());
        names.all(|name| {
            [FORECAST, SWITCHING, OUTAGES].contains(&&**name) || is_same(files, before, name)
        })
    });
    if let Some((_, inputs)) = kept.filter(|(before, _)| is_same(files, before, FORECAST)) {
        return Ok((inputs.area.clone(), inputs.files));
    }
    let model = area_files(files)?;
    let area = match kept {
        Some((_, inputs)) => inputs.area.with_profiles(&model.profiles)?,
        None => Area::parse_in_force(&model)?,
    };
    Ok((area.into(), Digest(model.digest())))
}

pub(super) fn is_same(files: &Files, before: &Files, name: &str) -> bool {
    match (files.get(name), before.get(name)) {
        (Some(now), Some(before)) => {
            Arc::ptr_eq(&now.bytes, &before.bytes) || now.bytes == before.bytes
        }
        (now, before) => now == before,
    }
}
