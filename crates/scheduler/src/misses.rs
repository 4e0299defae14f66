//! How far an area may miss its setpoints where no summary says: on fallback, or with a summary of 0.5.0.

use ledger::{ForecastError, FrozenArea};
use summary::Miss;

use crate::enrolment::span_mva;

/// What the area last declared for the running period stands for the whole day, since each later period is
/// scheduled again before anyone follows it.
pub fn unstated(area: &FrozenArea) -> Miss {
    let errors = area.terms.forecast_error;
    let Some(ForecastError { load, solar }) = errors.filter(|it| it.load + it.solar > 0.0) else {
        return Miss::default();
    };
    // With no declaration, its exchange is all that is known of its size.
    let guess = (load + solar) * area.fallback[0].hypot(area.fallback[1]);
    let mva = area.drift_mva.unwrap_or(guess).min(span_mva(area));
    let of_loads_mva = mva * load / (load + solar);
    Miss {
        p_mw: [mva; 2],
        q_mvar: [of_loads_mva; 2],
        of_loads_mva,
    }
}
