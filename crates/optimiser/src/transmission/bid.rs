//! A generator's plan for one period, and what leaving it costs.
//!
//! Such a generator has two supplies in place of its `gencost`: one up to its plan, and one beyond.
//! A solve's tolerances are shares of its cost, which on plan would be nothing. So it also counts a
//! fixed *worth* for each planned MW, which is taken off its outcome at the end.

use super::{Outlook, Transmission};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bid {
    /// Within the generator's range in that period.
    pub plan_mw: f64,
    /// What a MWh above the plan costs, and one below it. They sum to at least 0.
    pub price_up: f64,
    pub price_down: f64,
    /// Whether it is held to a plan between standstill and `Pmin`. No ramp limits that way.
    pub is_in_transit: bool,
}

/// Which side of its plan a supply is.
#[derive(Clone, Copy, PartialEq)]
pub enum Tier {
    Below,
    Above,
}

impl Bid {
    /// For an hour at this output.
    pub fn cost(&self, mw: f64) -> f64 {
        let rise = mw - self.plan_mw;
        rise.max(0.0) * self.price_up + (-rise).max(0.0) * self.price_down
    }

    pub(crate) fn dearest(&self) -> f64 {
        self.price_up.abs().max(self.price_down.abs())
    }

    /// The outputs between which a tier fills.
    pub(super) fn span(&self, tier: Tier) -> [f64; 2] {
        match tier {
            Tier::Below => [f64::NEG_INFINITY, self.plan_mw],
            Tier::Above => [self.plan_mw, f64::INFINITY],
        }
    }

    /// A tier's cost of an hour, from the constant upwards.
    pub(super) fn terms(&self, tier: Tier, worth: f64) -> [f64; 3] {
        let fixed = self.price_down * self.plan_mw + worth * self.plan_mw.max(0.0);
        match tier {
            Tier::Below => [fixed, -self.price_down, 0.0],
            Tier::Above => [0.0, self.price_up, 0.0],
        }
    }
}

impl Outlook {
    /// That of the generator in this row.
    pub fn bid(&self, row: usize) -> Option<&Bid> {
        self.bids.get(row)?.as_ref()
    }

    /// The median price of a rise, so that a few prohibitive ones loosen no tolerance. A plant
    /// whose rise is free, as the wind's is, counts with its other price.
    pub(crate) fn worth_of_plans(&self) -> f64 {
        let price = |it: &Bid| {
            [it.price_up, it.price_down]
                .into_iter()
                .find(|it| *it != 0.0)
        };
        let mut all = Vec::from_iter(self.bids.iter().flatten().filter_map(price).map(f64::abs));
        all.sort_by(f64::total_cmp);
        all.get(all.len().saturating_sub(1) / 2)
            .copied()
            .unwrap_or(0.0)
    }
}

impl Transmission {
    /// What the plans of the generators that run are worth for an hour.
    pub(crate) fn worth_on_plan(&self, outlook: &Outlook) -> f64 {
        let rows = (0..outlook.bids.len()).filter(|row| self.runs(*row, outlook));
        let planned = rows.filter_map(|row| Some(outlook.bid(row)?.plan_mw.max(0.0)));
        planned.sum::<f64>() * outlook.worth_of_plans()
    }
}

#[test]
fn plans_have_a_worth_though_most_of_them_are_the_winds() {
    let bid = |(plan_mw, price_up, price_down)| {
        Some(Bid {
            plan_mw,
            price_up,
            price_down,
            is_in_transit: false,
        })
    };
    let bids = [
        (900.0, 0.0, 0.0),
        (900.0, 0.0, 1e4),
        (0.0, 60.0, -40.0),
        (10.0, 70.0, -50.0),
    ];
    let outlook = Outlook {
        bids: bids.map(bid).into(),
        ..Outlook::intact(1.0)
    };
    assert_eq!(outlook.worth_of_plans(), 70.0);
}
