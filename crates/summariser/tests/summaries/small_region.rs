//! A region that the load moves by several times its own width from one period to the next.

use crate::feeder;
use crate::judge::{assert_safe, full, slice};

#[test]
fn a_small_battery_keeps_its_reach_under_a_swinging_load() {
    let (power, reactive) = (0.01, 0.01);
    let battery = format!("shed,4,battery,{power},{reactive},,10,0.5,0.93,,");
    let day = feeder::day(&[&battery, "mill,2,load,3,1,,,,,sun,"]);
    let certified = full(&day).unwrap();
    assert_safe(&day, &certified, 3);
    for (index, period) in certified.summary().periods.iter().enumerate() {
        let share = slice(period, &[1.0]).area() / (4.0 * power * reactive);
        assert!(share > 0.8, "period {index} keeps {share}");
        assert_eq!(period.tolerance_mva, None, "period {index}");
    }
}
