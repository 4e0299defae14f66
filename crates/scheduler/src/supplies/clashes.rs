//! Settles clashes between the supplies of different buses, before the day is solved.
//!
//! A solve with a supply that it can't keep searches long for less violation, and one round of giving up seldom ends a clash.
//! So the rounds are solves of the first period alone, which decides who falls back.

use std::collections::BTreeSet;

use optimiser::{Area, Ending, Haste, Hurry, Offer, Outcome, Outlook, Transmission};
use rayon::prelude::*;

use super::{ROUNDING_PU, Supplies, UNKEPT, excesses, suits};

/// Supplies are tried again in solves that have so many buses in all.
const MOST_BUSES_TRIED: usize = 150_000;
/// The most searches for supplies that are kept only by breaking other limits.
const MOST_SEARCHES: usize = 6;
/// The most solves of the day that find where its later periods clash.
const MOST_PROBES: usize = 3;

/// A [quick solve](optimiser::probe), on up to so many threads.
pub type Probe<'a> = &'a (dyn Fn(&[Outlook], &[Area], usize, Hurry) -> Outcome + Sync);

impl Supplies<'_> {
    /// Whether any asks for more than its bus's own limits do.
    pub fn may_clash(&self) -> bool {
        self.each().any(|(_, row, [low, high])| {
            low > self.buses[row].v_min || high < self.buses[row].v_max
        })
    }

    /// Gives up supplies until the first period keeps the rest, and then takes back each that fits beside those.
    /// Returns whether there was a clash.
    pub fn settle_first_period(
        &mut self,
        solve: impl Fn(&Self, usize) -> Outcome + Sync,
        is_flexible: impl Fn(usize) -> bool + Sync,
        haste: Hurry,
    ) -> bool {
        let solve = |it: &Self, threads: usize| {
            (haste() == Haste::None)
                .then(|| solve(it, threads))
                .filter(|it| it.ending != Ending::Failed)
        };
        let (mut has_clashed, mut searches) = (false, 0..MOST_SEARCHES);
        let mut best = loop {
            match solve(self, usize::MAX) {
                Some(it) if self.give_up_missed(&it, &is_flexible) => has_clashed = true,
                Some(it) if is_strained(&it) && searches.next().is_some() => {
                    match self.without_culprit(|it| solve(it, usize::MAX)) {
                        Some(fewer) => (*self, has_clashed) = (fewer, true),
                        None => break it,
                    }
                }
                Some(it) => break it,
                None => return has_clashed,
            }
        };
        // An area that is taken back can help to keep others' supplies, so those are tried again.
        let mut solves = MOST_BUSES_TRIED / self.buses.len();
        while self.take_back(&mut best, (&solve, &mut solves), &is_flexible) {}
        has_clashed
    }

    /// Tries each supply that was given up, from the nearest, while there are solves left. Returns whether it took any back.
    fn take_back(
        &mut self,
        best: &mut Outcome,
        (solve, solves): (
            &(impl Fn(&Self, usize) -> Option<Outcome> + Sync),
            &mut usize,
        ),
        is_flexible: &(impl Fn(usize) -> bool + Sync),
    ) -> bool {
        let voltage = |it: &Outcome, row: usize| it.periods[0].voltages[row].norm();
        let lost = self.stated().filter(|it| self.causes[it.0].is_some());
        let mut lost = Vec::from_iter(lost.map(|(area, row, range)| {
            let [under, over] = excesses(range, voltage(best, row));
            (!is_flexible(area), under.max(over), area, (row, range))
        }));
        lost.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let with = |(own, best): (&Self, &Outcome), area: usize, threads: usize| {
            let mut more = own.clone();
            more.causes[area] = None;
            let outcome = solve(&more, threads)?;
            let missed = more.missed_in(&outcome.periods[0]).concat();
            let is_kept = !missed.into_iter().any(|it| it == area || is_flexible(it));
            (is_kept && best.gives_way_to(&outcome)).then_some((more, outcome))
        };
        // Most can't be kept, and that is found side by side. Half of the solves are left for the others.
        let tried = lost.iter().filter(|(.., (row, range))| {
            self.fits_its_bus(*row, *range) && !suits(*range, voltage(best, *row))
        });
        let tried = Vec::from_iter(tried.take(solves.div_ceil(2)).map(|it| it.2));
        *solves -= tried.len();
        let hopeful = tried
            .into_par_iter()
            .filter(|it| with((self, best), *it, 1).is_some());
        let (hopeful, mut is_any): (Vec<_>, _) = (hopeful.collect(), false);
        for (_, _, area, (row, range)) in lost {
            if suits(range, voltage(best, row)) {
                (self.causes[area], is_any) = (None, true);
            } else if hopeful.contains(&area) && self.fits_its_bus(row, range) && *solves > 0 {
                *solves -= 1;
                if let Some(more) = with((self, best), area, usize::MAX) {
                    ((*self, *best), is_any) = (more, true);
                }
            }
        }
        is_any
    }

    /// A solve may keep every supply by [straining](is_strained) the grid. If that ends without them, this finds
    /// by halving a bus whose supplies do it.
    fn without_culprit(&self, solve: impl Fn(&Self) -> Option<Outcome>) -> Option<Self> {
        let rows = Vec::from_iter(BTreeSet::from_iter(self.each().map(|it| it.1)));
        // The areas keep their sets, or a supply would be blamed for what a fallback's exchange gains.
        let is_strained_without = |rows: &[usize]| {
            let mut fewer = self.clone();
            for (area, ..) in self.each().filter(|it| rows.contains(&it.1)) {
                fewer.ranges[area] = None;
            }
            solve(&fewer).map(|it| is_strained(&it))
        };
        if rows.is_empty() || is_strained_without(&rows)? {
            return None;
        }
        // The first so many buses' supplies do no harm, and the first so many do.
        let (mut harmless, mut harmful) = (0, rows.len());
        while harmful > harmless + 1 {
            let middle = harmless.midpoint(harmful);
            match is_strained_without(&rows[middle..])? {
                false => harmless = middle,
                true => harmful = middle,
            }
        }
        let mut fewer = self.clone();
        for (area, ..) in self.each().filter(|it| it.1 == rows[harmless]) {
            fewer.causes[area] = Some(UNKEPT);
        }
        Some(fewer)
    }

    /// Whether it shares a voltage with its bus's limits, and with all that are kept there.
    fn fits_its_bus(&self, row: usize, range: [f64; 2]) -> bool {
        let bus = [self.buses[row].v_min, self.buses[row].v_max];
        let mut others = self
            .each()
            .filter(|it| it.1 == row)
            .map(|it| it.2)
            .chain([bus]);
        others.all(|it| it[0].max(range[0]) <= it[1].min(range[1]) + ROUNDING_PU)
    }
}

/// Whether it passes a voltage limit or lacks reactive power. An overload is no sign of a clash, since a higher voltage lessens nearly any.
fn is_strained(outcome: &Outcome) -> bool {
    outcome.violations.voltage_pu > 0.0 || outcome.violations.unserved_mvar > 0.0
}

/// Supplies that only just fit in the first period clash in others. There a bus is asked for its supplies only if they can be kept with
/// the areas on plan, which is many times quicker to find than with their help. That costs no area its summary, and each miss is still listed.
pub fn spare_later_periods(
    outlooks: &mut [Outlook],
    areas: &[Area],
    grid: &Transmission,
    probe: Probe,
    haste: Hurry,
) {
    let plans = Vec::from_iter(areas.iter().map(|it| match it.offer {
        Offer::Flexible { set, .. } => set.on_plan(),
        Offer::Fixed(setpoints) => setpoints.to_vec(),
    }));
    let held = areas.iter().zip(&plans).map(|(area, plan)| Area {
        offer: Offer::Fixed(plan),
        ..*area
    });
    let held = Vec::from_iter(held);
    let supplies = areas
        .iter()
        .filter_map(|it| Some((it.bus, grid.row(it.bus), it.supply_pu?)));
    let supplies = Vec::from_iter(supplies);
    for _ in 0..MOST_PROBES {
        let outcome = probe(outlooks, &held, usize::MAX, &|| haste().max(Haste::Some));
        if outcome.ending == Ending::Failed {
            return;
        }
        let mut is_any_spared = false;
        for (outlook, state) in outlooks.iter_mut().zip(&outcome.periods).skip(1) {
            for &(bus, row, range) in &supplies {
                let voltage = state.voltages[row].norm();
                let is_missed =
                    voltage > 0.0 && excesses(range, voltage).iter().any(|it| *it > 0.0);
                if is_missed && !state.violations.is_none() && !outlook.unsupplied.contains(&bus) {
                    outlook.unsupplied.push(bus);
                    is_any_spared = true;
                }
            }
        }
        if !is_any_spared || haste() > Haste::None {
            return;
        }
    }
}
