//! A fleet whose summaries are in files.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytes::Bytes;
use flexgate_scheduler::Inputs;
use optimiser::{Area, AreaSet, Offer, Outlook, Prices, Shape, grouped};
use rayon::prelude::*;
use summary::Summary;

/// An area, and its summary in the form that the registry serves.
pub struct Member {
    pub settings: grid::Settings,
    pub payload: Bytes,
}

impl Member {
    pub fn offer<'a>(&self, set: &'a AreaSet) -> Offer<'a> {
        let prices = Prices::new(self.settings.price_per_mwh, self.settings.price_per_mvarh);
        Offer::Flexible { set, prices }
    }

    pub fn area<'a>(&self, inputs: &Inputs, set: &'a AreaSet) -> anyhow::Result<Area<'a>> {
        Ok(Area {
            bus: (inputs.bus(&self.settings.id)).context("an area has no interface")?,
            supply_pu: self.settings.supply_voltage,
            miss: Default::default(),
            offer: self.offer(set),
        })
    }
}

/// `folder` takes an area's ID, and gives where its `summary.json` is.
pub fn read(fleet: &Path, folder: impl Fn(&str) -> PathBuf + Sync) -> anyhow::Result<Vec<Member>> {
    let folders = std::fs::read_dir(fleet.join("areas"))?.map(|entry| Ok(entry?.path()));
    let mut folders = folders.collect::<std::io::Result<Vec<_>>>()?;
    folders.sort();
    let settings = |area: &PathBuf| {
        let settings = grid::Settings::parse(&std::fs::read(area.join("area.toml"))?)?;
        let path = folder(&settings.id).join("summary.json");
        let target = path.canonicalize();
        Ok((
            target.with_context(|| path.display().to_string())?,
            settings,
        ))
    };
    let areas: Vec<_> = folders
        .par_iter()
        .map(settings)
        .collect::<anyhow::Result<_>>()?;
    let read = |path: PathBuf| {
        let summary: Summary = serde_json::from_slice(&std::fs::read(&path)?)?;
        summary.validate()?;
        Ok((path, Bytes::from(summary.encode())))
    };
    // Areas may be links to one file.
    let paths = BTreeSet::from_iter(areas.iter().map(|it| it.0.clone()));
    let payloads: BTreeMap<_, _> = paths
        .into_par_iter()
        .map(read)
        .collect::<anyhow::Result<_>>()?;
    let member = |(path, settings)| Member {
        payload: payloads[&path].clone(),
        settings,
    };
    Ok(areas.into_iter().map(member).collect())
}

/// In full teams, as a scheduler does.
pub fn prepare(members: &[&Member]) -> anyhow::Result<Vec<AreaSet>> {
    let name = |at: usize| members[at].settings.id.clone();
    let shapes = members.par_iter().enumerate().map(|(at, it)| {
        let shape = Shape::new(&Summary::decode(&it.payload)?);
        Ok((at, shape.with_context(|| name(at))?))
    });
    let teams = grouped(shapes.collect::<anyhow::Result<_>>()?, |it| &it.1);
    let mut sets: Vec<_> = (teams.into_par_iter().flat_map_iter(AreaSet::of_group)).collect();
    sets.sort_by_key(|it| it.0);
    let named = |(at, set): (usize, Result<_, _>)| set.with_context(|| name(at));
    sets.into_iter().map(named).collect()
}

/// `RUST_LOG=debug` shows each solve's parts.
pub fn log() {
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    let logs = tracing_subscriber::fmt().with_env_filter(filter);
    logs.with_ansi(false).with_writer(std::io::stderr).init();
}

/// Changes the loads by a wave of this height, as a share.
pub fn vary(outlooks: &mut [Outlook], share: f64, phase: f64) {
    for (period, outlook) in outlooks.iter_mut().enumerate() {
        outlook.load *= 1.0 + share * (0.37 * period as f64 + phase).sin();
    }
}
