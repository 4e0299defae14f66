//! What one area has that a point can name.

use std::collections::{BTreeMap, HashMap};

use grid::{Elements, Kind};

use super::{Input, Point, Signal};

#[derive(Default)]
pub struct Names {
    /// In the order of their file.
    pub devices: Vec<(String, Kind)>,
    pub branches: Elements,
    /// With the row of each one's branch.
    pub ties: BTreeMap<String, Option<usize>>,
}

impl Names {
    pub fn read(config: &station::Config) -> grid::Result<Self> {
        let area = station::inputs::read_area(&config.folder)?;
        Ok(Self::of(&area, &config.ties))
    }

    pub fn of(area: &grid::Area, ties: &[agent::Tie]) -> Self {
        let tie = |it: &agent::Tie| (it.tie.clone(), area.branches().row(&it.branch).ok());
        Self {
            devices: Vec::from_iter(area.devices.iter().map(|it| (it.id.clone(), it.kind))),
            branches: area.branches().clone(),
            ties: ties.iter().map(tie).collect(),
        }
    }

    pub fn is_tie(&self, row: usize) -> bool {
        self.ties.values().any(|it| *it == Some(row))
    }

    /// Those of its points that name nothing fitting, each with the cause.
    pub fn strays<'a>(&self, points: impl Iterator<Item = &'a Point>) -> Vec<(&'a Point, String)> {
        let kinds = HashMap::<_, _>::from_iter(self.devices.iter().map(|it| (&it.0, it.1)));
        let cause = |point: &Point| {
            let (name, kind) = (&point.name, kinds.get(&point.name));
            let (fits, noun) = match point.signal {
                signal if !signal.needs_name() => return None,
                Signal::In(Input::Breaker) => {
                    match self.branches.row(&self.branches.reference_of(name)) {
                        Ok(row) if self.is_tie(row) => {
                            return Some("that branch is a tie's, so use the signal tie".into());
                        }
                        Ok(_) => {
                            let cause = self
                                .branches
                                .check_unmistakable(&self.branches.reference_of(name));
                            return Some(format!("name is {name}, {}", cause.err()?));
                        }
                        Err(cause) => return Some(cause),
                    }
                }
                Signal::In(Input::Tie) => (self.ties.contains_key(name), "tie"),
                Signal::In(Input::Charge) => (kind.is_some_and(|it| it.is_store()), "store"),
                Signal::In(_) => (kind.is_some(), "device"),
                Signal::Out(_) => (kind.is_some_and(|it| *it != Kind::Load), "flexible device"),
            };
            (!fits).then(|| format!("name is {name:?}, which is no {noun} of that area"))
        };
        points.filter_map(|it| Some((it, cause(it)?))).collect()
    }
}
