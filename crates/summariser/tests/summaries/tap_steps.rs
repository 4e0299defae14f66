//! Some tap keeps each busbar in the band, though its power may follow its voltage.

use certificate::{Certified, Dispatch, Judge};
use dispatcher::{Refusal, dispatch_at};
use flexgate_summariser::{hold, hold_singly};
use grid::{Area, AreaFiles, Complex, Conditions, Day};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::feasible::certified;
use crate::judge::on_the_edge;

const BAND: [f64; 2] = [0.99, 1.01];
const SUPPLY: [f64; 2] = [0.95, 1.05];
const STEP: f64 = 0.015;
const RATINGS_MVA: [f64; 2] = [40.0, 63.0];

/// Buses 1 and 2 each have a transformer of 18%, unless bus 1 is `sole`.
#[derive(Clone, Copy)]
struct Substation {
    is_sole: bool,
    /// The buses of two batteries.
    batteries: [usize; 2],
    /// At bus 1.
    capacitor_mvar: f64,
    /// None if the file doesn't say.
    step: Option<f64>,
    /// A further row of devices.
    other: &'static str,
}

const SPLIT: Substation = Substation {
    is_sole: false,
    batteries: [1, 2],
    capacitor_mvar: 0.0,
    step: Some(STEP),
    other: "",
};
/// A battery on the high side shares the exchange too.
const HIGH_SIDE: Substation = Substation {
    is_sole: true,
    batteries: [1, 0],
    ..SPLIT
};
const SOLE: Substation = Substation {
    batteries: [1, 1],
    ..HIGH_SIDE
};

pub fn table(name: &str, columns: &str, rows: &[String]) -> String {
    let columns = Vec::from_iter(columns.split(' ').chain(["in_service"]));
    let index = Vec::from_iter(0..rows.len());
    let data = Vec::from_iter(rows.iter().map(|it| format!("[{it}, true]"))).join(",");
    let split = format!(r#"{{"columns": {columns:?}, "index": {index:?}, "data": [{data}]}}"#);
    format!(r#""{name}": {{"_class": "DataFrame", "_object": {split:?}}}"#)
}

impl Substation {
    fn day(self) -> Day {
        let transformer = |bus: usize| {
            let mva = RATINGS_MVA[bus - 1];
            let percent = (self.step).map_or("null".into(), |it| (100.0 * it).to_string());
            format!(
                r#"0, {bus}, {mva}, 110, 20, 18, 0, 0, 0, 0, "hv", "Ratio", 0, 0, -9, 9, {percent}, 1, 1"#
            )
        };
        let columns = "hv_bus lv_bus sn_mva vn_hv_kv vn_lv_kv vk_percent vkr_percent pfe_kw i0_percent \
            shift_degree tap_side tap_changer_type tap_neutral tap_pos tap_min tap_max tap_step_percent parallel df";
        let transformers = Vec::from_iter((1..=2 - usize::from(self.is_sole)).map(transformer));
        let capacitor = format!("1, 0, {}, 20, 1", -self.capacitor_mvar);
        let tables = [
            table("bus", "vn_kv", &["110", "20", "20"].map(String::from)),
            table("ext_grid", "bus vm_pu", &["0, 1".into()]),
            table("trafo", columns, &transformers),
            table("shunt", "bus p_mw q_mvar vn_kv step", &[capacitor]),
        ];
        let network = format!(
            r#"{{"_class": "pandapowerNet", "_object": {{"format_version": "3.0.0", "sn_mva": 100, "f_hz": 50, {}}}}}"#,
            tables.join(",")
        );
        let [one, other] = self.batteries;
        let area = Area::parse(&AreaFiles {
            settings: format!(
                "id = 'a'\noperator = 'o'\nnetwork = 'network.json'\n\
                 interface_voltage_pu = {BAND:?}\nsupply_voltage_pu = {SUPPLY:?}\nregulated_substation = true"
            )
            .into(),
            network: network.into(),
            devices: Some(
                format!(
                    "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,q_of_u,const_z_q\n\
                     one,{one},battery,60,60,60,320,0.5,,\nother,{other},battery,60,60,60,320,0.5,,\n{}",
                    self.other
                )
                .into(),
            ),
            profiles: "time\n2027-06-01T10:00:00Z".into(),
        });
        let area = area.unwrap();
        area.day(&Conditions::new(area.forecast.start, 1)).unwrap()
    }

    /// The widest gap between the supplies that two taps serve, or below the last tap's, if bus 1's battery gives these
    /// outputs at the band's ends, per unit.
    fn gap(self, given: [Complex; 2]) -> f64 {
        let supply = |tap: i32, end: usize| {
            let v = BAND[end];
            let drawn = -100.0 * given[end] - Complex::I * self.capacitor_mvar * v * v;
            let drop = Complex::I * 0.18 / RATINGS_MVA[0] * drawn.conj() / v;
            (1.0 + self.step.unwrap() * f64::from(tap)) * (v + drop).norm()
        };
        let gap = |tap| supply(tap + 1, 0).min(SUPPLY[1]) - supply(tap, 1).max(SUPPLY[0]);
        (-9..9).map(gap).fold(supply(-9, 0) - SUPPLY[0], f64::max)
    }

    /// For exchanges on the set's edge, the gap under the outputs that `dispatch` gives.
    fn gaps(self, certified: &Certified) -> Vec<Result<f64, Refusal>> {
        let (day, summary, evidence) = (self.day(), certified.summary(), certified.evidence());
        let gap = |seed: u64| {
            let setpoint = &on_the_edge(summary, &mut ChaCha8Rng::seed_from_u64(seed))[0];
            let [low, high] = BAND.map(|own| {
                let voltages = [own, BAND[seed as usize % 2]];
                let voltages = &voltages[..2 - usize::from(self.is_sole)];
                dispatch_at(
                    &day,
                    summary,
                    evidence,
                    &[[setpoint[0], setpoint[1]]],
                    voltages,
                )
            });
            Ok(self.gap([low?[0][0], high?[0][0]]))
        };
        (0..150).map(gap).collect()
    }
}

#[test]
fn no_step_jumps_over_the_band_where_the_exchange_is_shared() {
    let with_capacitor = Substation {
        capacitor_mvar: 8.0,
        ..SPLIT
    };
    for substation in [SPLIT, HIGH_SIDE, with_capacitor] {
        for gap in substation.gaps(&certified(&substation.day())) {
            assert!(gap.as_ref().is_ok_and(|it| *it <= 1e-5), "{gap:?}");
        }
    }
}

/// From the lowest supply, its last tap lifts an idle busbar to 1.007 pu. That is short of the band's top.
#[test]
fn the_last_tap_need_only_reach_the_bottom_of_the_band() {
    let beside = |other| Substation { other, ..SPLIT };
    let responding = [
        beside("reactor,2,load,0,8,,,,,1"),
        beside("roofs,2,load,-6,0,,,,0.98:-2 1.02:2,"),
    ];
    for substation in [SPLIT, HIGH_SIDE, SOLE].into_iter().chain(responding) {
        let substation = Substation {
            step: Some(0.00625),
            ..substation
        };
        let gaps = substation.gaps(&certified(&substation.day()));
        let widest = gaps
            .into_iter()
            .map(Result::unwrap)
            .fold(f64::MIN, f64::max);
        // The set gives up less than half of the band, and no output goes beyond the tap.
        assert!((-0.01..=0.0).contains(&widest), "{widest}");
    }
}

#[test]
fn dispatch_refuses_outputs_that_would_make_a_step_jump() {
    // A set that was proved for taps that the file doesn't give has outputs that trade freely.
    let unknown = Substation {
        step: None,
        ..HIGH_SIDE
    };
    let gaps = HIGH_SIDE.gaps(&certified(&unknown.day()));
    assert!(gaps.iter().flatten().all(|it| *it <= 1e-5));
    let is_jump = |it: &Result<f64, Refusal>| matches!(it, Err(Refusal::Failed(it)) if it.shortfall_mw == 0.0 && it.limit == "the tap step of trafo 0");
    assert!(gaps.iter().any(is_jump));
}

#[test]
fn the_judge_refuses_outputs_that_make_a_step_jump() {
    for substation in [SPLIT, HIGH_SIDE, SOLE] {
        let day = substation.day();
        for (traded, is_kept) in [(0.009, true), (0.013, false), (-0.012, true)] {
            // The other battery makes up for it, unless it is on the same busbar.
            let other = if substation.batteries[1] == 1 {
                0.0
            } else {
                traded
            };
            let ends =
                [0.5, -0.5].map(|it| [-traded, other].map(|by| Complex::I * by * it).to_vec());
            assert_eq!(substation.gap([ends[0][0], ends[1][0]]) < 0.0, is_kept);
            let (middle, ends) = (vec![Complex::ZERO; 2], Some(ends));
            let failure = Judge::new(&day).keeps(&Dispatch { middle, ends }).err();
            let expected = (!is_kept).then_some("the tap step of trafo 0");
            assert_eq!(failure.as_ref().map(|it| &*it.limit), expected);
        }
    }
}

#[test]
fn a_running_area_has_outputs_that_pass_for_every_setpoint() {
    let cases = [SPLIT, HIGH_SIDE, SOLE].into_iter();
    for (substation, capacitor_mvar) in cases.flat_map(|it| [(it, 0.0), (it, 8.0)]) {
        let substation = Substation {
            capacitor_mvar,
            ..substation
        };
        let day = substation.day();
        let (certified, judge) = (certified(&day), Judge::new(&day));
        for seed in 0..100 {
            let setpoints = on_the_edge(certified.summary(), &mut ChaCha8Rng::seed_from_u64(seed));
            let exchange = [setpoints[0][0], setpoints[0][1]];
            let mut carried = dispatcher::verify_while(&day, certified.evidence(), &setpoints);
            let (middle, ends) = (carried.outputs.remove(0), carried.ends);
            let holds = |dispatch: Dispatch| judge.holds(&dispatch, exchange);
            let by_blend =
                holds(middle.clone().into()).or_else(|_| holds(Dispatch { middle, ends }));
            assert_eq!(by_blend, Ok(()));
        }
    }
}

#[test]
fn a_fallback_beyond_the_transformers_gets_safe_outputs_near_the_edge() {
    for substation in [SPLIT, HIGH_SIDE, SOLE] {
        let day = substation.day();
        let (certified, judge) = (certified(&day), Judge::new(&day));
        for seed in 0..20 {
            let setpoints = on_the_edge(certified.summary(), &mut ChaCha8Rng::seed_from_u64(seed));
            let edge = Complex::new(setpoints[0][0], setpoints[0][1]);
            let target = [1.3 * edge.re, 1.3 * edge.im];
            for held in [hold(&day, target), hold_singly(&day, &judge, target)] {
                let [p, q] = held.unwrap().exchange;
                let miss = (Complex::new(p, q) - 1.3 * edge).norm();
                assert!(miss <= 0.4 * edge.norm(), "{edge}: {miss}");
            }
        }
    }
}
