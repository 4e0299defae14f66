//! Periods whose plants are *held firm*: capped at the power that forecast error can't take away.
//!
//! Otherwise every limit must leave room for every plant's whole shortfall, whatever it is asked.

use grid::{Day, Period};

use super::{Checker, ProvenPeriod};

impl Checker<'_> {
    /// Either way is sound, so the choice is free.
    pub fn hold_firm(&mut self, period: usize, is_firm: bool) {
        self.firm[period] = is_firm;
    }

    pub fn is_firm(&self, period: usize) -> bool {
        self.firm[period]
    }

    /// A period's figures, as its proof takes them.
    pub fn figures(&self, period: usize) -> Period {
        figures(self.day, period, self.firm[period])
    }
}

impl ProvenPeriod {
    pub fn is_firm(&self) -> bool {
        self.is_firm
    }
}

/// The plan stays as it is, so a firm period's may be beyond its plants' ranges.
pub fn figures(day: &Day, period: usize, is_firm: bool) -> Period {
    let mut figures = day.offered(period);
    if is_firm {
        for (index, device) in day.devices.iter().enumerate() {
            if device.kind.is_weather() {
                // One that can't be turned down so far may still fall short of its least.
                let least = device.least_offered(figures.p_min[index], figures.p_max[index]);
                figures.p_max[index] = day
                    .firm_power(period, index)
                    .max(least)
                    .min(figures.p_max[index]);
            }
        }
        figures.shortfall = day.shortfall_within(period, |it| figures.p_max[it]);
    }
    figures
}
