//! A vertex's deviation must hold each split busbar at its own place in the band. The exchange has
//! other room for that, which hides a fault here from any sample of it.

use grid::testing::newton;
use grid::{Area, AreaFiles, Complex, Conditions};

use super::cases::{Case, POLES};
use super::pair::with_pair;

/// Two busbars each feed a load and an idle battery.
fn case() -> Case {
    let area = Area::parse(&AreaFiles {
        settings: "id = 'a'\noperator = 'o'\nnetwork = 'n.m'
            interface_voltage_pu = [0.96, 1.06]\nregulated_substation = true"
            .into(),
        network: "mpc.version = '2'; mpc.baseMVA = 100;
            mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.1 0.9;
                2 1 0 0 0 0 1 1 0 20 1 1.2 0.8; 3 1 3 1 0 0 1 1 0 20 1 1.2 0.8;
                4 1 0 0 0 0 1 1 0 20 1 1.2 0.8; 5 1 4 1 0 0 1 1 0 20 1 1.2 0.8];
            mpc.gen = [1 0 0 0 0 1 100 1 0 0];
            mpc.branch = [1 2 0.01 0.3 0 40 0 0 1 0 1 -360 360; 2 3 0.1 0.2 0 0 0 0 0 0 1 -360 360;
                1 4 0.01 0.3 0 40 0 0 1 0 1 -360 360; 4 5 0.1 0.2 0 0 0 0 0 0 1 -360 360];"
            .into(),
        devices: Some(
            "id,bus,kind,p_mw,e_mwh,soc\na,3,battery,1,4,0.5\nb,5,battery,1,4,0.5".into(),
        ),
        profiles: "time,load\n2027-06-01T00:00:00Z,1".into(),
    });
    let area = area.unwrap();
    let day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
    Case {
        name: "split busbars".into(),
        period: day.period(0),
        outputs: vec![[0; 2].map(|_| vec![Complex::ZERO; 2]); POLES[1] + 1],
        day,
    }
}

#[test]
fn a_vertexs_deviation_holds_one_busbar_in_the_middle_and_another_at_an_end() {
    let case = case();
    let (day, [low, high]) = (&case.day, case.day.band);
    assert_eq!(day.split_busbars.len(), 2);
    let squares = |voltages: [f64; 2]| {
        let day = day.with_busbars_at(&voltages).unwrap();
        let flow = newton(&day.network, &case.period.fixed, voltages[0]).unwrap();
        Vec::from_iter(flow.voltages.iter().map(Complex::norm_sqr))
    };
    let middle = low.midpoint(high);
    let check = |pair: &mut super::Pair| {
        let (found, noise) = (pair.follow().remove(0), &pair.space.follower.noise);
        // One busbar is half way, so the blend of the states is half of each of two flows.
        for [at, one, other] in [
            [[middle, low], [low, low], [high, low]],
            [[high, middle], [high, low], [high, high]],
        ] {
            let [at, one, other] = [at, one, other].map(squares);
            for (bus, &node) in pair.nodes.iter().enumerate() {
                let deviation = at[bus] - one[bus].midpoint(other[bus]);
                let [fall, rise] = [0, 1].map(|way| {
                    f64::from(found.voltages[node][way] + noise.voltages[node][way]) + 1e-7
                });
                assert!(
                    (-fall..=rise).contains(&deviation),
                    "bus {bus}: {deviation} is outside {} to {rise}",
                    -fall
                );
            }
        }
    };
    for is_thorough in [true, false] {
        with_pair(&case, is_thorough, check).expect("it has a tube");
    }
}
