//! Capacitors and cables on a feeder, beside transformers that are tiny against them.

use flexgate_summariser::{Settings, WarmStart, summarise};

use crate::feeder;
use crate::judge::assert_safe;

#[test]
fn a_pole_transformer_beside_a_capacitor_costs_no_capacity() {
    let worst_error = |impedance: &str| {
        let mut files = feeder::files(&[
            "shed,2,battery,1,0.6,1.1,200,0.5,0.93,,",
            "roof,4,solar,0.002,0.001,,,,,sun,",
        ]);
        let network = String::from_utf8(files.network).unwrap();
        files.network = (network.replace("3 1 0.4 0.1 0 0", "3 1 0.4 0.1 0 0.6"))
            .replace(
                "4 1 0.6 0.2 0 0 1 1 0 20 1 1.05 0.95",
                "4 1 0.001 0 0 0 1 1 0 0.4 1 1.1 0.9",
            )
            .replace("3 4 0.06 0.04", &format!("3 4 {impedance}"))
            .into();
        let day = feeder::day_of(&files);
        let certified = summarise(&day, &Settings::default(), &mut WarmStart::default(), &());
        let certified = certified.unwrap();
        assert_safe(&day, &certified, 3);
        let errors = certified.summary().periods.iter().map(|it| it.error_mva);
        errors.fold(0.0, f64::max)
    };
    let [stiff, weak] = ["0.06 0.04", "15 25"].map(worst_error);
    assert!(weak < 1.5 * stiff, "{weak} against {stiff}");
}
