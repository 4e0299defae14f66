//! Injections that follow their voltage, judged by Newton's method with all of them at rest.

use grid::Complex;
use grid::testing::{newton_at_rest, responding_day};

use crate::judge::{extremes, full, slice};
use crate::stored::check_both;

#[test]
fn every_dispatch_holds_once_the_responses_are_at_rest() {
    let mut shares = Vec::new();
    for seed in 0..24 {
        let mut day = responding_day(seed, 1);
        day.forecast_error.load = [0.0, 0.05][seed as usize % 2];
        let Ok(certified) = full(&day) else { continue };
        let (period, figures) = (&certified.summary().periods[0], day.period(0));
        let allowed = 1e-3 + period.tolerance_mva.unwrap_or(0.0);
        let voltage = [day.band[0], day.middle_voltage(), day.band[1]][seed as usize / 2 % 3];
        for (_, aim, outputs) in extremes(&day, &certified, voltage) {
            let injections = day.injections(&figures, &outputs);
            let flow = newton_at_rest(&day, &figures, &injections, voltage).unwrap();
            assert!(flow.is_within_limits(&day.network), "seed {seed}");
            let miss = (flow.exchange * day.network.base_mva - aim).norm();
            assert!(miss <= allowed, "seed {seed}: {miss}");
        }
        let inner = slice(period, &[1.0]);
        for (normal, bound) in period.outer.iter() {
            let holds = |it: &Complex| normal[0] * it.re + normal[1] * it.im <= bound;
            assert!(inner.0.iter().all(holds), "seed {seed}");
        }
        shares.push(inner.area() / period.outer.slice(&[], 0.0).area());
        let (summary, evidence) = (certified.summary().clone(), certified.evidence().clone());
        let checked = check_both(&day.stored().day().unwrap(), summary, evidence);
        assert!(checked.is_ok(), "seed {seed}: {:?}", checked.err());
    }
    shares.sort_by(f64::total_cmp);
    assert!(
        shares.len() >= 20 && shares[shares.len() / 2] > 0.4,
        "{shares:?}"
    );
}
