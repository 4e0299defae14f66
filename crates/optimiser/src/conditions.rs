//! A period as a solve sees it: its outlook, and what has been settled or learnt about it.

use std::borrow::Cow;
use std::sync::Arc;

use crate::margin::Margins;
use crate::secure::Watch;
use crate::transmission::{Supply, Way};
use crate::{Bid, Outlook, Transmission};

/// The share of all capacity that may be a reserve, at a price that says nothing of the rest.
const RESERVE_SHARE: f64 = 0.05;

/// An outlook, and the way that each DC line may not run, if that has been settled.
#[derive(Clone)]
pub struct Conditions<'a> {
    outlook: Cow<'a, Outlook>,
    /// The mean of the buses' scales.
    level: f64,
    pub worth_of_plans: f64,
    pub dc_ways_closed: Vec<Way>,
    /// If there are contingencies.
    pub watch: Option<Arc<Watch>>,
    pub margins: Margins,
}

impl Conditions<'_> {
    /// Whether the two differ only in their forecasts.
    pub fn has_equipment_of(&self, other: &Conditions) -> bool {
        // A plant that can give nothing keeps no island live.
        let can_give = |range: &Option<[f64; 2]>| range.map(|it| it[1] > 0.0);
        self.dc_ways_closed == other.dc_ways_closed
            && self.branches_out == other.branches_out
            && self.generators_out == other.generators_out
            && self.dc_lines_out == other.dc_lines_out
            && (self.outputs.iter().map(can_give)).eq(other.outputs.iter().map(can_give))
            && (self.bids.iter().map(Option::is_some)).eq(other.bids.iter().map(Option::is_some))
    }

    /// Of these, the nearest in load that has the same equipment.
    pub fn nearest<'c, T>(
        &self,
        others: impl Iterator<Item = (&'c Conditions<'c>, T)>,
    ) -> Option<T> {
        let twins = others.filter(|it| self.has_equipment_of(it.0));
        let distance = |other: &Conditions| (other.level - self.level).abs();
        Some(
            twins
                .min_by(|a, b| distance(a.0).total_cmp(&distance(b.0)))?
                .1,
        )
    }

    /// The same, with the generators in these rows held to these ranges.
    pub fn within(&self, ranges: impl Iterator<Item = (usize, [f64; 2])>) -> Conditions<'static> {
        let mut narrow = self.owned();
        let outputs = &mut narrow.outlook.to_mut().outputs;
        for (row, range) in ranges {
            outputs.resize(outputs.len().max(row + 1), None);
            outputs[row] = Some(range);
        }
        narrow.watch.clone_from(&self.watch);
        narrow
    }

    /// With no watch.
    pub fn owned(&self) -> Conditions<'static> {
        Conditions {
            outlook: Cow::Owned(Outlook::clone(self)),
            level: self.level,
            worth_of_plans: self.worth_of_plans,
            dc_ways_closed: self.dc_ways_closed.clone(),
            margins: self.margins.clone(),
            watch: None,
        }
    }
}

impl<'a> From<&'a Outlook> for Conditions<'a> {
    fn from(outlook: &'a Outlook) -> Self {
        let rows = outlook.loads.len().max(1);
        Self {
            outlook: Cow::Borrowed(outlook),
            level: (0..rows).map(|row| outlook.load_scale(row)).sum::<f64>() / rows as f64,
            worth_of_plans: outlook.worth_of_plans(),
            dc_ways_closed: Vec::new(),
            margins: Margins::default(),
            watch: None,
        }
    }
}

impl std::ops::Deref for Conditions<'_> {
    type Target = Outlook;

    fn deref(&self) -> &Outlook {
        &self.outlook
    }
}

impl Transmission {
    /// The dearest marginal cost of any generator at the output that the whole load would need.
    pub(crate) fn dearest_mwh(&self, outlooks: &[Conditions]) -> f64 {
        self.offers(outlooks).map(|it| it.1).fold(0.0, f64::max)
    }

    /// The same, but for a small reserve.
    pub(crate) fn ordinary_mwh(&self, outlooks: &[Conditions]) -> f64 {
        let mut offers: Vec<_> = self.offers(outlooks).filter(|it| it.1 > 0.0).collect();
        offers.sort_by(|a, b| b.1.total_cmp(&a.1));
        let mut reserve = RESERVE_SHARE * offers.iter().map(|it| it.0).sum::<f64>();
        let dearest = offers.into_iter().find(|(mw, _)| {
            reserve -= mw;
            reserve <= 0.0
        });
        dearest.map_or(0.0, |it| it.1)
    }

    /// Each supply's range and marginal cost, as far as the whole load would need it.
    fn offers(&self, outlooks: &[Conditions]) -> impl Iterator<Item = (f64, f64)> {
        let load: f64 = self.buses.iter().map(|bus| bus.load.re.abs()).sum();
        self.supplies
            .iter()
            .map(move |supply @ Supply { limits, cost, .. }| {
                let bids = outlooks.iter().filter_map(|it| it.bid(supply.plant()?));
                let price = (bids.map(Bid::dearest).reduce(f64::max))
                    .unwrap_or_else(|| cost[1].abs() + 2.0 * cost[2] * limits[1].min(load));
                ((limits[1] - limits[0]).min(load), price)
            })
    }
}
