//! Holds an edge's deviation against the state of one of its blends, where injections follow their voltages.
//! The reference has no responses, so that blend is one more witness.

use grid::lanes::C32s;
use grid::testing::{RegulatedArea, responding_day};
use grid::{Area, Complex, Conditions, narrow};
use num_complex::Complex32;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::physics::enclosure::{Claim, Enclosure};
use crate::physics::model::Model;
use crate::physics::skeleton::Skeleton;
use crate::physics::tube::Scene;

#[test]
fn a_blend_is_within_its_edges_deviation_behind_meshes_too() {
    let (mut behind, mut boxed) = (0, 0);
    for seed in 0..6000 {
        let (day, random) = (
            responding_day(seed / 4, 1),
            &mut ChaCha8Rng::seed_from_u64(seed),
        );
        let (model, period) = (&Model::new(&day).unwrap(), &day.period(0));
        let ends = [(); 2].map(|()| {
            let [p, q] = [(); 2].map(|()| random.random_range(0.0..1.0));
            let output = |(it, device): (usize, &grid::Flexible)| {
                let p = period.p_min[it] + p * (period.p_max[it] - period.p_min[it]);
                Complex::new(p, device.q_min + q * (device.q_max - device.q_min))
            };
            Vec::from_iter(day.devices.iter().enumerate().map(output))
        });
        let share = random.random_range(0.1..0.9_f32);
        let mut outputs = |slot: usize, _, outputs: &mut [Complex32]| {
            for (output, (a, b)) in outputs.iter_mut().zip(ends[0].iter().zip(&ends[1])) {
                *output = narrow(a + (b - a) * f64::from([0.0, 1.0, share][slot]));
            }
        };
        let claim = Claim {
            model,
            period,
            skeleton: &Skeleton::new(&[[1, 2]], &[]),
            is_thorough: seed % 2 == 0,
        };
        let mut space = Enclosure::default();
        let Ok(Some(_)) = space.find(claim, &mut outputs) else {
            continue;
        };
        let Enclosure {
            witnesses,
            terms,
            tube,
            follower,
            ..
        } = &mut space;
        let scene = Scene {
            model,
            period,
            witnesses,
        };
        follower
            .follow((scene, tube), terms, 1, claim.is_thorough)
            .unwrap();
        // The first edge joins the first two witnesses.
        let (found, noise, weight) = (&follower.found, &follower.noise, share * (1.0 - share));
        let moved = |value: &dyn Fn(usize) -> Complex32| {
            value(2) - value(0) * (1.0 - share) - value(1) * share
        };
        let off = |moved: Complex32, centre: &C32s| moved - centre.lane(0) * weight;
        let trunk = &witnesses.batches[0].trunk;
        for (row, squares) in trunk.linear.iter().enumerate() {
            let y_w = moved(&|it| squares[0].0[it].into()).re;
            let [fall, rise] = [0, 1].map(|way| {
                weight * found.voltages[tube.clusters.leader(row)][way].0[0]
                    + 2.0 * noise.voltages[row][way]
            });
            assert!((-fall..=rise).contains(&y_w), "seed {seed}, row {row}");
        }
        let miss = off(moved(&|it| trunk.arriving[0].lane(it)), &found.top.centre).norm();
        assert!(
            miss <= weight * found.top.radius.0[0] + 2.0 * noise.top.1,
            "seed {seed}"
        );
        for (place, state) in tube.watchlist.states.iter().enumerate() {
            let flow = |it: usize| Complex32::new(state[0].0[it], state[1].0[it]) * state[4].0[it];
            let (own, (centre, radius)) = (&found.flows[place], noise.flows[place]);
            let miss = off(moved(&flow), &own.centre);
            let [re, im] = found.slimmer[place].map(|it| it.0[0]);
            for (miss, slimmer) in [(miss.norm(), 0.0), (miss.re.abs(), re), (miss.im.abs(), im)] {
                let most = weight * (own.radius.0[0] - slimmer) + 2.0 * (centre.norm() + radius);
                assert!(miss <= most, "seed {seed}, rating {place}");
                boxed += usize::from(slimmer > 0.5 * own.radius.0[0]);
            }
        }
        behind += (0..model.meshes.len())
            .filter(|&it| !tube.couplings.behind(it).is_empty())
            .count();
    }
    assert!(behind > 1000 && boxed > 500, "{behind} and {boxed}");
}

/// `check` must find the very tolerance that the area declared.
#[test]
fn a_dead_bands_play_does_not_depend_on_the_proof_before() {
    let devices = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,q_of_u
store,5,battery,1,1,200,0.5,
roofs,7,load,-1,,,,0.97:-0.3 1.04:0.3\n";
    for seed in 0..12 {
        let mut files = RegulatedArea::new(seed).files;
        files.devices = Some(devices.into());
        let area = Area::parse(&files).unwrap();
        let day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
        let claim = Claim {
            model: &Model::new(&day).unwrap(),
            period: &day.period(0),
            skeleton: &Skeleton::new(&[[1, 2]], &[]),
            is_thorough: false,
        };
        let mut outputs = |slot: usize, _, outputs: &mut [Complex32]| {
            outputs.fill(Complex32::new(0.01 * slot as f32, 0.0));
        };
        let mut space = Enclosure::default();
        assert!(matches!(space.find(claim, &mut outputs), Ok(Some(_))));
        let [used, fresh] = [&mut space.follower, &mut Default::default()]
            .map(|it| it.play(claim.model, &space.tube).to_bits());
        assert_eq!(used, fresh, "seed {seed}");
    }
}
