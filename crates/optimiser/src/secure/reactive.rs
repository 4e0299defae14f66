//! Each contingency again, with generators' limits on Q and the buses' ranges of voltage.
//!
//! This only reports: no schedule is changed for it.

use std::collections::BTreeMap;

use super::set_watches;
use crate::conditions::Conditions;
use crate::crew::Crew;
use crate::outage::{High, Limited, Marks, Point, Sweep, Trial};
use crate::transmission::SECURE;
use crate::{GridState, Haste, Hurry, Outlook, Rules, Transmission};

/// Less than this past a limit is within it.
const ROUNDING_PU: f64 = 1e-3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    NoPowerFlow,
    Overload,
    LowVoltage,
    HighVoltage,
}

/// The worst of one kind of harm, after one contingency, in one period and on one island.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReactiveBreach {
    pub period: u32,
    /// Its place in the list.
    pub contingency: u32,
    pub harm: Harm,
    /// A branch's row from 1, or a bus's number. With no power flow, this and the rest are 0.
    pub element: u64,
    /// In MVA or per unit.
    pub value: f32,
    pub limit: f32,
    /// How many elements suffer that harm.
    pub elements: u32,
}

/// Takes a schedule's periods. The breaches are in order, and there is no answer if it is cancelled.
pub fn reactive_study(
    grid: &Transmission,
    rules: &Rules,
    outlooks: &[Outlook],
    periods: &[GridState],
    threads: usize,
    haste: Hurry,
) -> Option<Vec<ReactiveBreach>> {
    let mut outlooks = Vec::from_iter(outlooks.iter().map(Conditions::from));
    let found = Crew::with(threads, |crew| {
        set_watches(crew, grid, rules, &mut outlooks);
        crew.map(
            (0..).zip(outlooks.iter().zip(periods)),
            |(period, (outlook, state))| {
                outlook.watch.as_ref().map_or(Some(Vec::new()), |watch| {
                    let study = |_, point: &Point, _: &mut _| Study::new(point).run(period, haste);
                    let islands = watch.each((grid, rules), outlook, state, study);
                    let mut all = islands.into_iter().collect::<Option<Vec<_>>>()?.concat();
                    all.sort_by_key(|it| (it.contingency, it.harm));
                    Some(all)
                })
            },
        )
    });
    Some(found.into_iter().collect::<Option<Vec<_>>>()?.concat())
}

struct Study<'a> {
    point: &'a Point<'a>,
    /// Each bus's voltage, and its range, which takes that in.
    voltages: Vec<(f64, [f64; 2])>,
    /// The same ranges for [`Sweep::buses_outside`], and a little narrower than what passes.
    growths: Vec<[f32; 2]>,
}

impl<'a> Study<'a> {
    fn new(point: &'a Point<'a>) -> Self {
        let voltages = point
            .grid
            .buses
            .iter()
            .zip(&point.voltages)
            .map(|(bus, voltage)| {
                let size = voltage.norm();
                (size, [bus.v_min.min(size), bus.v_max.max(size)])
            });
        let voltages = Vec::from_iter(voltages);
        let growths = voltages.iter().map(|&(size, [least, most])| {
            let range = [
                (least - 0.5 * ROUNDING_PU).max(0.0),
                most + 0.5 * ROUNDING_PU,
            ];
            range.map(|pu| ((pu / size).powi(2) - 1.0) as f32)
        });
        Self {
            point,
            growths: growths.collect(),
            voltages,
        }
    }

    fn run(self, period: u32, haste: Hurry) -> Option<Vec<ReactiveBreach>> {
        let (studied, mut breaches) = (&self.point.topology.studied, Vec::new());
        let trials = Vec::from_iter(studied.iter().map(|it| self.point.trial(*it)));
        let is_wanted = || haste() < Haste::Cancelled;
        let (grid, mut limited) = (self.point.grid, Limited::new(self.point));
        let overloaded = |place| (SECURE * grid.rating_after_trips(place)) as f32;
        let marks = limited.marks((0..grid.branches.len()).map(overloaded).collect());
        limited.solve(&trials, &is_wanted, |sweep, trials, ended| {
            let (lanes, places): (Vec<_>, Vec<_>) = ended.iter().copied().unzip();
            for ((lane, harm), (element, [value, limit], elements)) in
                self.harms(sweep, &marks, trials, &lanes)
            {
                breaches.push(ReactiveBreach {
                    period,
                    contingency: studied[places[lanes.partition_point(|it| *it < lane)]] as u32,
                    harm,
                    element,
                    value: value as f32,
                    limit: limit as f32,
                    elements,
                });
            }
        })?;
        Some(breaches)
    }

    /// By lane and harm: the worst element, its value and its limit, and how many there are.
    fn harms(
        &self,
        sweep: &mut Sweep,
        marks: &Marks,
        trials: &[Trial],
        lanes: &[usize],
    ) -> BTreeMap<(usize, Harm), (u64, [f64; 2], u32)> {
        let (grid, mut all) = (self.point.grid, BTreeMap::new());
        let mut note = |lane: usize, harm, element, figures: [f64; 2]| {
            let worst = all.entry((lane, harm)).or_insert((element, figures, 0));
            let gravity = |[value, limit]: [f64; 2]| (value / limit - 1.0).abs();
            if gravity(figures) > gravity(worst.1) {
                (worst.0, worst.1) = (element, figures);
            }
            worst.2 += u32::from(harm != Harm::NoPowerFlow);
        };
        for High {
            lane, place, mva, ..
        } in sweep.scan(trials, marks, Vec::new()).concat()
        {
            if lanes.contains(&lane) {
                let row = grid.branches[place].row as u64 + 1;
                note(
                    lane,
                    Harm::Overload,
                    row,
                    [mva.into(), grid.rating_after_trips(place)],
                );
            }
        }
        let (solved, unsolved): (Vec<usize>, _) =
            lanes.iter().partition(|it| sweep.is_solved[**it]);
        for lane in unsolved {
            note(lane, Harm::NoPowerFlow, 0, [0.0; 2]);
        }
        for bus in sweep.buses_outside(&self.growths) {
            let (size, [least, most]) = self.voltages[bus];
            for &lane in &solved {
                let (harm, figures) = match size * sweep.voltage_share(lane, bus) {
                    pu if pu < least - ROUNDING_PU => (Harm::LowVoltage, [pu, least]),
                    pu if pu > most + ROUNDING_PU => (Harm::HighVoltage, [pu, most]),
                    _ => continue,
                };
                if self.point.keeps(trials[lane].outage, bus) {
                    note(lane, harm, grid.buses[bus].id, figures);
                }
            }
        }
        all
    }
}
