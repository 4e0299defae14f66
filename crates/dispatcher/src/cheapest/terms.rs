//! What each device may give in one period, and at what price, once the stores' later needs are counted.

use certificate::Devices;
use grid::{Complex, Day, Period};

use super::corridor::Outlook;
use super::offers::Offers;
use super::prices::{self, Price};

/// A store's way into the corridor pays this many times the dearest device's price, which outbids any other move.
const STEERING: f64 = 4.0;

pub struct Terms<'a> {
    day: &'a Day,
    outlook: &'a Outlook,
    period: usize,
    /// Whether the stores must make for the known corridor, even against the request.
    is_steered: bool,
    /// Whether plants are held to the power that forecast error can't take away.
    pub is_firm: bool,
    prices: Vec<Price>,
    dearest: f64,
}

impl<'a> Terms<'a> {
    pub fn new(
        day: &'a Day,
        outlook: &'a Outlook,
        period: usize,
        [is_steered, is_firm]: [bool; 2],
    ) -> Self {
        let prices = prices::of_period(day, period);
        let dearest = prices.iter().map(|it| it.up.abs().max(it.down.abs()));
        Self {
            day,
            outlook,
            period,
            is_steered,
            is_firm,
            dearest: dearest.fold(1.0, f64::max),
            prices,
        }
    }

    /// Each device's least and most P. Stores that are steered, and have come into the corridor, stay there.
    pub fn powers(&self, figures: &Period, before: &Devices) -> Vec<[f64; 2]> {
        let (mut powers, known) = (before.powers(self.period, figures), &self.outlook.known);
        let narrow = |[least, most]: [f64; 2], to: [f64; 2]| to.map(|it| it.min(most).max(least));
        for (power, &cap) in (powers.iter_mut().zip(&figures.firm_cap)).filter(|_| self.is_firm) {
            *power = narrow(*power, [power[0], cap]);
        }
        if self.is_steered && (self.period == 0 || known.holds(self.period - 1, before.energies()))
        {
            for (store @ (_, own), &energy) in
                self.day.stores.iter().enumerate().zip(before.energies())
            {
                powers[own.device] =
                    narrow(powers[own.device], known.powers(self.period, store, energy));
            }
        }
        powers
    }

    /// A store that would leave the likely corridor comes after every other device, but is not taken off its
    /// plan for that. One that is steered has the known corridor instead, and is.
    pub fn offer(
        &self,
        figures: &Period,
        (before, powers): (&Devices, &[[f64; 2]]),
        offers: &mut Offers,
    ) {
        offers.clear();
        for (index, device) in self.day.devices.iter().enumerate() {
            let (mut plan, Price { up, down }) = (figures.plan[index], self.prices[index]);
            if let (0, Some(at), Some(levelling)) =
                (self.period, device.store, &self.outlook.levelling)
            {
                plan.re = levelling[at];
            }
            let [least, most] = [powers[index][0], powers[index][1].max(powers[index][0])];
            let q_range = device.q_range_at(plan.re, figures.p_max[index]);
            // A curve sets its Q afterwards, and keeps its rating.
            let radius = device
                .curve
                .as_ref()
                .map_or(device.s_max, |_| f64::INFINITY);
            let own = |p: f64| if p > plan.re { up } else { -down };
            let within = |p: f64| p.max(least).min(most);
            let Some(at) = device.store else {
                let knots = [least, within(plan.re), most];
                offers.push((&knots, own), q_range, (plan, radius));
                continue;
            };
            let (store, energy) = ((at, &self.day.stores[at]), before.energies()[at]);
            let ([low, high], premium) = if self.is_steered {
                let [low, high] = self.outlook.known.powers(self.period, store, energy);
                ([low, high.max(low)], STEERING * self.dearest)
            } else {
                let [low, high] = self.outlook.likely.powers(self.period, store, energy);
                ([low.min(plan.re), high.max(plan.re)], self.dearest)
            };
            let price = |p| own(p) + premium * (f64::from(p > high) - f64::from(p < low));
            let (first, last) = (within(low.min(plan.re)), within(high.max(plan.re)));
            let knots = [least, first, within(plan.re.max(low).min(high)), last, most];
            offers.push((&knots, price), q_range, (plan, radius));
        }
    }

    /// For each device, how far its P is above each point at which its [offer](Self::offer) steps, and its
    /// Q above its plan. The stores must not be steered.
    pub fn offsets(
        &self,
        figures: &Period,
        before: &Devices,
        outputs: &[Complex],
    ) -> Vec<[f64; 6]> {
        let powers = self.powers(figures, before);
        let of_device = |(index, device): (usize, &grid::Flexible)| {
            let (own, plan, [least, most]) = (outputs[index], figures.plan[index], powers[index]);
            let [low, high] = device.store.map_or([plan.re; 2], |at| {
                let store = (at, &self.day.stores[at]);
                (self.outlook.likely).powers(self.period, store, before.energies()[at])
            });
            let ends = [least, low.min(plan.re), plan.re, high.max(plan.re), most];
            let [a, b, c, d, e] = ends.map(|it| own.re - it.max(least).min(most));
            [a, b, c, d, e, own.im - plan.im]
        };
        self.day.devices.iter().enumerate().map(of_device).collect()
    }

    /// Whether outputs are within the `powers`, but for rounding.
    pub fn allow(powers: &[[f64; 2]], outputs: &[Complex]) -> bool {
        let mut pairs = powers.iter().zip(outputs);
        pairs.all(|([least, most], it)| (least - 1e-10..=most + 1e-10).contains(&it.re))
    }
}
