//! Each period's figures, in the model's order.

use std::ops::Index;
use std::sync::OnceLock;

use grid::{Day, narrow};
use num_complex::Complex32;

use super::fold::Folded;
use super::{Model, Pairs};

/// What the search knows of one period.
#[derive(Clone)]
pub struct Period {
    /// The day's period that it is, or is a copy of.
    pub(crate) origin: usize,
    /// What each member's fixed loads and shunts draw.
    pub(crate) demand: Pairs,
    /// Each device's least and most P.
    pub(crate) p_range: Pairs,
    /// For each current limit's place, the squared voltage to keep free above the floors and below the
    /// ceilings there, and the loading. Empty if there is nothing to keep.
    pub(crate) reserves: Vec<[f32; 3]>,
}

/// The periods that are open, by number, and what it takes to read another.
pub(crate) struct Periods {
    pub(super) open: Vec<OnceLock<Period>>,
    /// Each node's bus, and what its own shunt draws.
    pub(super) nodes: Vec<(usize, Complex32)>,
    pub(super) folded: Folded,
    pub(super) member_nodes: Vec<usize>,
}

impl Index<usize> for Periods {
    type Output = Period;

    #[inline(always)]
    fn index(&self, number: usize) -> &Period {
        self.open[number].get().expect("a task's period is open")
    }
}

impl Model {
    /// One period of the day that the model was made for.
    pub fn read(&self, day: &Day, period: usize) -> Period {
        let (own, fixed) = (&self.periods, day.period_on_forecast(period).fixed);
        let drawn = |&(bus, shunt): &(usize, Complex32)| shunt - narrow(fixed[bus]);
        let mut demand = Vec::from_iter(own.nodes.iter().map(drawn));
        own.folded.share_out(&mut demand);
        let ranges = p_ranges(day, period);
        Period {
            origin: period,
            demand: Pairs::new(own.member_nodes.iter().map(|&node| demand[node])),
            p_range: Pairs::new(self.devices.iter().map(|it| ranges[it.index as usize])),
            reserves: Vec::new(),
        }
    }

    /// Gives each of the day's devices another `range` of power in a period. None may be wider than the day's.
    pub fn restrict(&self, period: &mut Period, range: impl Fn(usize) -> [f32; 2]) {
        let before = period.p_range.all();
        let ranges = self.devices.iter().zip(before).map(|(device, before)| {
            let range = range(device.index as usize);
            // It stays above the knee of its curve.
            if device.has_curve {
                range.map(|it| it.max(before[0]))
            } else {
                range
            }
        });
        period.p_range = Pairs::new(ranges.map(|[low, high]| Complex32::new(low, high)));
    }

    /// Lets tasks name a period by a number, unless that is open already. Numbers run to twice the
    /// day's periods, so that each can have a copy with other ranges and reserves.
    pub fn open(&self, number: usize, period: Period) {
        self.periods.open[number].get_or_init(|| period);
    }

    pub fn is_open(&self, number: usize) -> bool {
        self.periods.open[number].get().is_some()
    }

    pub fn close(&mut self, number: usize) {
        self.periods.open[number].take();
    }
}

/// Each device's least and most P on offer, in the day's order.
pub(super) fn p_ranges(day: &Day, period: usize) -> Vec<Complex32> {
    let range = |device: usize, cap: f64| {
        let (least, most) = day.range(period, device);
        let most = cap.min(most).max(least);
        let least = day.devices[device].least_offered(least, most);
        Complex32::new(least as f32, most as f32)
    };
    let mut ranges = Vec::from_iter((0..day.devices.len()).map(|it| range(it, f64::INFINITY)));
    for &(device, cap) in day.caps(period) {
        ranges[device] = range(device, cap);
    }
    ranges
}
