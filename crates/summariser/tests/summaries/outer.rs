//! The outer bound of generated areas: it holds the certified set, and stays close to it.

use flexgate_summariser::{Settings, WarmStart, summarise};
use grid::{Area, Conditions};
use synthetic::AreaSpec;

use crate::judge::slice;

#[test]
fn every_period_leaves_out_little_on_radial_and_meshed_networks() {
    for seed in 0..8 {
        let mut spec = AreaSpec::new(seed, 800);
        spec.meshed = seed % 2 == 0;
        let area = Area::parse(&spec.files(4)).unwrap();
        let day = area.day(&Conditions::new(area.forecast.start, 4)).unwrap();
        let certified = summarise(&day, &Settings::default(), &mut WarmStart::default(), &());
        for period in &certified.unwrap().summary().periods {
            let corners = slice(period, &[1.0]).0;
            for corner in &corners {
                let holds = |facet: &[f64]| facet[0] * corner.re + facet[1] * corner.im <= facet[2];
                assert!(period.outer.values().chunks(3).all(holds), "seed {seed}");
            }
            let spans = corners
                .iter()
                .flat_map(|one| corners.iter().map(move |other| (one - other).norm()));
            let share = period.error_mva / spans.fold(0.0, f64::max);
            assert!(share < 0.06, "seed {seed}: {share} of the diameter");
        }
    }
}
