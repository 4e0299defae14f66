//! Outputs leave room for a Q(U) curve's greatest Q. A device on its plan leaves only what its voltage calls for,
//! so `plan` and `outer` are of its whole range.

use std::borrow::Cow;

use crate::lanes::F64s;
use crate::{Complex, Day, Flexible, Period, PowerFlow, Store};

/// Each turns the devices down by what the last one's voltages call for.
const MOST_ROUNDS: usize = 40;
/// They have settled once a round moves their sum by less.
const SETTLED_MW: f64 = 1e-6;

impl Flexible {
    /// `None` if it isn't cut.
    pub(crate) fn uncut(&self) -> Option<Self> {
        self.whole_range.map(|[p_min, p_max]| Self {
            p_min,
            p_max,
            whole_range: None,
            ..self.clone()
        })
    }
}

impl Day {
    pub(crate) fn is_cut(&self) -> bool {
        self.responds() && self.devices.iter().any(|it| it.whole_range.is_some())
    }

    /// The same with each device's whole range. Outputs within those may break a rating, so it is not for proofs.
    pub fn uncut(&self) -> Cow<'_, Self> {
        if !self.is_cut() {
            return Cow::Borrowed(self);
        }
        let mut day = self.clone();
        let column = |at: usize| Vec::from_iter(self.profiles.iter().map(|row| row[at]));
        let series = Vec::from_iter((0..self.profiles[0].len()).map(column));
        for (index, cut) in self.devices.iter().enumerate() {
            let Some(device) = cut.uncut() else { continue };
            if let Some(it) = device.store.map(|it| &mut day.stores[it]) {
                *it = Store::new(
                    (index, &device),
                    it.efficiency,
                    [it.energy, it.held],
                    it.limits,
                    &series,
                );
            }
            day.devices[index] = device;
        }
        Cow::Owned(day)
    }

    /// Each period whose plan the cuts change, with the exchange in MVA that its devices make if left alone.
    pub fn uncut_exchanges(&self) -> Vec<(usize, Complex)> {
        let (Cow::Owned(whole), mut found) = (self.uncut(), Vec::new()) else {
            return Vec::new();
        };
        let differs =
            |&it: &usize| whole.period_on_forecast(it).plan != self.period_on_forecast(it).plan;
        for periods in Vec::from_iter((0..self.periods).filter(differs)).chunks(F64s::LANES) {
            let wanted = Vec::from_iter(periods.iter().map(|&it| whole.period_on_forecast(it)));
            let each = periods.iter().zip(whole.settle(&wanted));
            found.extend(
                each.filter_map(|(&period, it)| Some((period, it? * self.network.base_mva))),
            );
        }
        found
    }

    /// The exchanges of some plans, once each device's P has given way to its curve's Q.
    fn settle(&self, wanted: &[Period]) -> Vec<Option<Complex>> {
        let (mut figures, mut flows) = (wanted.to_vec(), Vec::new());
        for round in 0..MOST_ROUNDS {
            flows = self.plan_flows(
                &figures,
                (&self.flow, self.middle_voltage()),
                PowerFlow::TOLERANCE,
            );
            // Whole steps may swing on a weak network.
            let (share, mut moved) = (if round < 4 { 1.0 } else { 0.5 }, 0.0);
            for it in self.responders.iter().filter(|it| it.is_flexible) {
                for (lane, (_, voltages)) in flows.iter().enumerate() {
                    let q = (it.rule.q_of_u.as_ref())
                        .map_or(0.0, |own| own.at(voltages[it.bus].norm()));
                    let most = (self.devices[it.place].s_max.powi(2) - q * q)
                        .max(0.0)
                        .sqrt();
                    let own = &mut figures[lane].plan[it.place].re;
                    let step = wanted[lane].plan[it.place].re.clamp(-most, most) - *own;
                    *own += share * step;
                    moved += step.abs();
                }
            }
            if moved * self.network.base_mva < SETTLED_MW {
                break;
            }
        }
        flows.into_iter().map(|it| it.0).collect()
    }
}
