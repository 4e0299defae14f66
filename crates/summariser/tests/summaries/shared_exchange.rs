//! `dispatch` gives outputs for every certified exchange, though regulated busbars share it.

use dispatcher::{complete, dispatch_at};
use grid::{Area, AreaFiles, Complex, Conditions, Day};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::feasible::furthest;
use crate::judge::{full, on_the_edge, replay};
use crate::tap_steps::table;

const TRANSFORMER: &str = "hv_bus lv_bus sn_mva vn_hv_kv vn_lv_kv vk_percent vkr_percent pfe_kw i0_percent \
    shift_degree tap_side tap_changer_type tap_neutral tap_pos tap_min tap_max tap_step_percent parallel df";
const LINE: &str =
    "from_bus to_bus length_km r_ohm_per_km x_ohm_per_km c_nf_per_km max_i_ka df parallel";
const PROFILES: &str = "time,load,solar\n2027-06-01T10:00:00Z,1,1\n2027-06-01T10:15:00Z,0.8,0.5
2027-06-01T10:30:00Z,0.5,0.9\n2027-06-01T10:45:00Z,1,0";

fn pick<T: Copy, const N: usize>(random: &mut impl Rng, choices: [T; N]) -> T {
    choices[random.random_range(0..N)]
}

/// Up to three busbars, each with a cable and a load, and perhaps a capacitor, a battery and a plant.
fn substation(random: &mut impl Rng) -> Day {
    let count = pick(random, [1, 2, 2, 2, 3]);
    let (step, periods) = (pick(random, [1.0, 1.25, 1.5, 1.7]), pick(random, [1, 1, 4]));
    let limit = if random.random_bool(0.25) { 0.03 } else { 0.1 };
    let (mut transformers, mut lines, mut shunts) = (Vec::new(), Vec::new(), Vec::new());
    let mut devices = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc\n".to_owned();
    let mut buses = vec![format!("20,{},{}", 1.0 - limit, 1.0 + limit); 1 + 2 * count];
    buses[0] = "110,0.8,1.2".into();
    for index in 0..count {
        let (near, far, mva) = (
            1 + 2 * index,
            2 + 2 * index,
            pick(random, [25.0, 40.0, 63.0]),
        );
        let (percent, km) = (
            random.random_range(11.0..20.0),
            random.random_range(0.5..6.0),
        );
        transformers.push(format!(
            r#"0,{near},{mva},110,20,{percent},0.3,20,0.05,0,"hv","Ratio",0,0,-9,9,{step},1,1"#
        ));
        lines.push(format!("{near},{far},{km},0.06,0.12,300,1.2,1,1"));
        let capacitor = random
            .random_bool(0.5)
            .then(|| -random.random_range(0.0..8.0));
        shunts.push(format!("{near},0,{},20,1", capacitor.unwrap_or(0.0)));
        let [p, q] = [10.0, 3.0].map(|most| random.random_range(0.0..most));
        devices += &format!("l{index},{far},load,{p},{q},,,\n");
        if index == 0 || random.random_bool(0.85) {
            let p = mva * random.random_range(0.2..1.2);
            let bus = if random.random() { near } else { far };
            let mwh = p * pick(random, [0.5, 4.0]);
            devices += &format!("b{index},{bus},battery,{p},{p},{p},{mwh},0.5\n");
        }
        if random.random_bool(0.3) {
            let p = mva * random.random_range(0.1..0.6);
            devices += &format!("s{index},{far},solar,{p},{},,,\n", p / 3.0);
        }
    }
    if count == 1 || random.random_bool(0.2) {
        let p = random.random_range(5.0..40.0);
        devices += &format!("h,0,battery,{p},{p},{p},{},0.5\n", p * 4.0);
    }
    let tables = [
        table("bus", "vn_kv min_vm_pu max_vm_pu", &buses),
        table("ext_grid", "bus vm_pu", &["0,1".into()]),
        table("trafo", TRANSFORMER, &transformers),
        table("line", LINE, &lines),
        table("shunt", "bus p_mw q_mvar vn_kv step", &shunts),
    ];
    let network = format!(
        r#"{{"_class": "pandapowerNet", "_object": {{"format_version": "3.0.0", "sn_mva": 100, "f_hz": 50, {}}}}}"#,
        tables.join(",")
    );
    let error = if random.random_bool(0.2) {
        "forecast_error.load = 0.1"
    } else {
        ""
    };
    let area = Area::parse(&AreaFiles {
        settings: format!(
            "id = 'a'\noperator = 'o'\nnetwork = 'network.json'\ninterface_voltage_pu = [0.99, 1.01]
            supply_voltage_pu = [0.95, 1.05]\nregulated_substation = true\n{error}"
        )
        .into(),
        network: network.into(),
        devices: Some(devices.into()),
        profiles: PROFILES.into(),
    });
    let area = area.unwrap();
    area.day(&Conditions::new(area.forecast.start, periods))
        .unwrap()
}

/// Why each of 24 series on the set's edge was refused, if it was. The others are replayed.
fn refusals(seed: u64) -> Vec<String> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let day = substation(random);
    let certified = full(&day).unwrap();
    let (summary, evidence) = (certified.summary(), certified.evidence());
    let refusal = |index: usize| {
        let setpoints = match index % 2 {
            0 => on_the_edge(summary, random),
            _ => {
                let way = Complex::cis(random.random_range(0.0..std::f64::consts::TAU));
                let corners = summary.periods.iter().map(|it| furthest(it, way));
                complete(summary, &Vec::from_iter(corners.map(|it| [it.re, it.im]))).unwrap()
            }
        };
        let exchanges = Vec::from_iter(setpoints.iter().map(|it| [it[0], it[1]]));
        let voltage = |_| {
            let inside = random.random_range(0.99..1.01);
            pick(random, [0.99, 1.01, inside])
        };
        let voltages = Vec::from_iter((0..day.split_busbars.len().max(1)).map(voltage));
        let apart = day.with_busbars_at(&voltages).unwrap();
        dispatch_at(&day, summary, evidence, &exchanges, &voltages)
            .map(|outputs| replay(&apart, summary, &exchanges, &outputs, voltages[0]))
            .err()
            .map(|error| format!("substation {seed}, series {index}: {error}"))
    };
    (0..24).filter_map(refusal).collect()
}

#[test]
fn no_certified_exchange_is_refused_for_a_tap_step() {
    // The later ones need more than a plain trim.
    let seeds = (0..40).chain([
        352, 393, 594, 774, 834, 1295, 1368, 1710, 1764, 1770, 2458, 5954,
    ]);
    assert_eq!(Vec::from_iter(seeds.flat_map(refusals)), [""; 0]);
}
