//! What the grid has been told of how far the first period's exchange may miss. It keeps room for no more.

use grid::{Complex, Day, Kind, Period};
use serde::{Deserialize, Serialize};
use summary::Miss;

use crate::ALLOWED_MISS;

/// The scheduler keeps this share more room than an area declares.
const SPARE: f64 = 0.1;
/// Losses add less than this to what loads swing by.
const WITH_LOSSES: f64 = 1.2;

/// For P and then Q, the way down and the way up, in MVA.
pub type Ways = [[f64; 2]; 2];

/// Where outputs that keep every limit take the exchange, in MVA.
#[derive(Clone, Debug)]
pub struct Reach {
    /// At the middle of the band.
    pub made: Complex,
    /// How far the band moves it from there.
    pub swing: Ways,
    /// How far the stated errors may besides, with the regulators' dead bands.
    pub errors: Ways,
    /// The dead bands' part.
    pub play_mva: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    miss: Miss,
    tolerance_mva: f64,
    /// The errors that no choice of outputs changes, if `miss` was proved for any.
    given_mva: Option<f64>,
}

/// The sum of the errors that plants which are held firm leave.
fn given_mva(day: &Day, figures: &Period) -> f64 {
    let all = [
        &figures.uncertainty,
        &figures.firm_shortfall,
        &figures.surplus,
    ];
    all.into_iter().flatten().sum::<f64>() * day.network.base_mva
}

/// How far the loads' P swings across the band, in MW, beyond what the batteries can undo. It is 0 with no charger.
///
/// A charger that followed the voltage would grow unsure of its state, and may never be read. So the grid is told of that swing.
pub fn swing_left_by_chargers(day: &Day, figures: &Period) -> f64 {
    let leeways = |kind| {
        let own = (day.stores.iter()).filter(move |it| day.devices[it.device].kind == kind);
        own.map(|it| (figures.p_max[it.device] - figures.p_min[it.device]) / 2.0)
    };
    if leeways(Kind::Charger).next().is_none() {
        return 0.0;
    }
    let slopes = figures.responses.iter().map(|it| {
        let bus = &day.network.buses[it.bus];
        let at = |voltage: f64| (it.per_voltage + it.per_square * 2.0 * voltage).re.abs();
        at(bus.v_min).max(at(bus.v_max))
    });
    let swing = WITH_LOSSES * slopes.sum::<f64>() * (day.band[1] - day.band[0]) / 2.0;
    (swing - leeways(Kind::Battery).sum::<f64>()).max(0.0) * day.network.base_mva
}

impl Claim {
    /// That of a summary whose `first` period was proved for this day.
    pub(crate) fn new(day: &Day, first: &summary::Period) -> Self {
        let may_err = day.forecast_error != Default::default();
        Self {
            miss: first.miss.unwrap_or_default(),
            tolerance_mva: first.tolerance_mva.unwrap_or_default(),
            given_mva: may_err.then(|| given_mva(day, &day.period(0))),
        }
    }

    /// An area on fallback has declared its whole errors and what its chargers leave, so only the spare room is left for the rest of the band's swing.
    pub fn of_fallback(day: &Day) -> Self {
        let first = day.period(0);
        let errors: f64 = first.uncertainty.iter().chain(&first.shortfall).sum();
        Self {
            tolerance_mva: SPARE * errors * day.network.base_mva
                + swing_left_by_chargers(day, &first),
            ..Self::default()
        }
    }

    /// How far outputs with this `reach` may take the exchange beyond what is claimed round `setpoint`.
    pub fn excess_mva(&self, day: &Day, setpoint: Complex, reach: &Reach) -> f64 {
        let most = self.tolerance_mva + ALLOWED_MISS;
        // A forecast that has moved may take outputs off their setpoint, and may then err as much again.
        let off = reach.made - setpoint;
        // Nothing undoes the larger errors of a forecast that has risen.
        let (errors, grown, most) = match self.given_mva {
            Some(then) => {
                let grown = (given_mva(day, &day.period(0)) - then).max(0.0);
                (reach.errors, (1.0 + SPARE) * grown, most)
            }
            None => (
                Ways::default(),
                0.0,
                ALLOWED_MISS.max(most - reach.play_mva),
            ),
        };
        let [p, q] = [(off.re, self.miss.p_mw, 0), (off.im, self.miss.q_mvar, 1)].map(
            |(off, claimed, axis)| {
                let beyond = |way: usize| {
                    [-off, off][way] + reach.swing[axis][way] + errors[axis][way] - claimed[way]
                };
                (beyond(0).max(beyond(1)) - grown).max(0.0)
            },
        );
        (p.hypot(q) - most).max(0.0)
    }
}
