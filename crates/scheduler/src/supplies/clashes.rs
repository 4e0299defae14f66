//! Settles clashes between the supplies of different buses, before the day is solved.
//!
//! A solve with a supply that it can't keep searches long for less violation, and one round of giving up seldom ends a clash.
//! So the rounds are solves of the first period alone, which decides who falls back.

use optimiser::{Area, Ending, Haste, Hurry, Offer, Outcome, Outlook, Transmission};

use super::{ROUNDING_PU, Supplies, excesses, suits};

/// Supplies are tried again one at a time, in solves that have so many buses in all.
const MOST_BUSES_TRIED: usize = 20_000;
/// The most solves of the day that find where its later periods clash.
const MOST_PROBES: usize = 3;

/// A [quick solve](optimiser::probe).
pub type Probe<'a> = &'a dyn Fn(&[Outlook], &[Area], Hurry) -> Outcome;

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
        solve: impl Fn(&Self) -> Outcome,
        is_flexible: impl Fn(usize) -> bool,
        haste: Hurry,
    ) -> bool {
        let solve = |it: &Self| {
            (haste() == Haste::None)
                .then(|| solve(it))
                .filter(|it| it.ending != Ending::Failed)
        };
        let mut has_clashed = false;
        let mut best = loop {
            match solve(self) {
                Some(it) if self.give_up_missed(&it, &is_flexible) => has_clashed = true,
                Some(it) => break it,
                None => return has_clashed,
            }
        };
        let distance = |row: usize, range| {
            let [under, over] = excesses(range, best.periods[0].voltages[row].norm());
            under.max(over)
        };
        let lost = self.stated().filter(|it| self.causes[it.0].is_some());
        let mut lost = Vec::from_iter(lost.map(|(area, row, range)| {
            (!is_flexible(area), distance(row, range), area, row, range)
        }));
        lost.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let (mut failed, mut trials) = (Vec::new(), 0..MOST_BUSES_TRIED / self.buses.len());
        for (_, _, area, row, range) in lost {
            if suits(range, best.periods[0].voltages[row].norm()) {
                self.causes[area] = None;
            } else if self.fits_its_bus(row, range)
                && !failed.contains(&(row, range))
                && trials.next().is_some()
            {
                let mut more = self.clone();
                more.causes[area] = None;
                let is_kept = |it: &Outcome| {
                    let missed = more.missed_in(&it.periods[0]).concat();
                    best.gives_way_to(it)
                        && !missed.into_iter().any(|it| it == area || is_flexible(it))
                };
                match solve(&more).filter(is_kept) {
                    Some(outcome) => (*self, best) = (more, outcome),
                    None => failed.push((row, range)),
                }
            }
        }
        has_clashed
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
        let outcome = probe(outlooks, &held, &|| haste().max(Haste::Some));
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
