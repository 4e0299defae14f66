//! A CHP plant has its reactive power while it runs, and gives nothing while it stands still.

use grid::Complex;

use crate::feasible::{certified, furthest};
use crate::judge::assert_safe;
use crate::town::Town;

#[test]
fn a_plant_that_stops_offers_its_reactive_power_until_then() {
    // Its plan follows the sun, which sets after period 71.
    let town = Town {
        periods: 70..74,
        ..Town::new(
            "",
            &[
                "engine,3,chp,5,2,,,,sun,0.1",
                "store,2,battery,1,0.2,4,0.5,,",
            ],
        )
    };
    let day = town.day();
    let certified = certified(&day);
    for (period, mvar) in certified.summary().periods.iter().zip([4.4, 4.4, 0.4, 0.4]) {
        let width = (furthest(period, Complex::I) - furthest(period, -Complex::I)).im;
        assert!((width - mvar).abs() < 0.15, "{width} for {mvar}");
        assert!(period.error_mva < 0.3, "{}", period.error_mva);
    }
    assert_safe(&day, &certified, 9);
}
