//! Puts one limit just inside the worst blend that a search finds, which must then be refused.

use grid::Limit;
use grid::testing::Solution;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::cases::{Blend, Case};
use crate::Cause;

/// Greater is worse. A current is at its branch's from end.
fn value(solution: &Solution, limit: Limit) -> f64 {
    match limit {
        Limit::LowVoltage(bus) => -solution.voltages[bus].norm(),
        Limit::HighVoltage(bus) => solution.voltages[bus].norm(),
        Limit::Current(branch) => solution.currents[branch][0],
    }
}

impl Case {
    fn set(&mut self, limit: Limit, value: f64) {
        let network = &mut self.day.network;
        match limit {
            Limit::LowVoltage(bus) => network.buses[bus].v_min = -value,
            Limit::HighVoltage(bus) => network.buses[bus].v_max = value,
            Limit::Current(branch) => network.branches[branch].limits[0] = value,
        }
    }

    /// Moves the worst states towards the best until they are about level, so that the worst blend lies between them.
    fn level(&mut self, limit: Limit) {
        let count = self.cells.witnesses.len();
        let at = |case: &Self, (k, end): (usize, usize)| {
            let weights = (0..count).map(|it| f64::from(it == k)).collect();
            value(
                &case.solve(&Blend {
                    weights,
                    t: end as f64,
                    error: Default::default(),
                }),
                limit,
            )
        };
        let states = (0..6 + self.cells.poles.len()).flat_map(|k| [(k, 0), (k, 1)]);
        let mut states = Vec::from_iter(states.map(|state| (at(self, state), state)));
        states.sort_by(|a, b| a.0.total_cmp(&b.0));
        let level = states[states.len() / 2].0;
        for &(_, (k, end)) in &states {
            let &(least, (best, _)) = states.iter().find(|it| it.1.1 == end).unwrap();
            let towards = self.cells.witnesses[best].outputs[end].clone();
            for round in 0..4 {
                let own = at(self, (k, end));
                if least + 1e-6 >= level.min(own) || (round == 0 && own <= level) {
                    break;
                }
                for (output, other) in self.cells.witnesses[k].outputs[end]
                    .iter_mut()
                    .zip(&towards)
                {
                    *output += (other - *output) * ((own - level) / (own - least)).max(-0.2);
                }
            }
        }
    }

    /// Climbs from the worst of some random blends.
    fn worst(&self, limit: Limit, random: &mut ChaCha8Rng) -> (f64, Blend) {
        let judged = |blend: Blend| (value(&self.solve(&blend), limit), blend);
        let mut worst = judged(self.blend(random));
        for step in 0..150 {
            let (mut blend, best) = (self.blend(random), worst.1.clone());
            match step % 3 {
                0 => blend.error = best.error,
                1 => (blend.weights, blend.t) = (best.weights, best.t),
                _ => (blend.t, blend.error) = (best.t, best.error),
            }
            worst = std::cmp::max_by(worst, judged(blend), |a, b| a.0.total_cmp(&b.0));
        }
        worst
    }
}

#[test]
fn a_limit_that_any_blend_breaks_is_named_and_one_with_room_is_confirmed() {
    assert_limits_are_sharp(false);
}

#[test]
fn so_it_is_in_the_last_resort() {
    assert_limits_are_sharp(true);
}

fn assert_limits_are_sharp(is_last_resort: bool) {
    let (mut tried, mut between, mut confirmed) = (0, 0, 0);
    for seed in (0..900).filter(|it| it % 40 > 0) {
        let (mut case, mut random) = Case::new(seed);
        let bus = random.random_range(1..case.day.network.buses.len());
        let branch = Limit::Current(random.random_range(0..case.day.network.branches.len()));
        let limit = [
            Limit::LowVoltage(bus),
            Limit::HighVoltage(bus),
            branch,
            branch,
        ][random.random_range(0..4)];
        let verdict = |case: &Case| {
            let mut skeleton = crate::Skeleton::new(&case.cells)?;
            skeleton.is_last_resort = is_last_resort;
            case.with_part((&skeleton, [0.0, 1.0]), |it| {
                it.confirm(false, case.effort, &mut Default::default())
            })
            .map(drop)
        };
        if verdict(&case).is_err() {
            continue;
        }
        case.level(limit);
        let (worst, blend) = case.worst(limit, &mut random);
        if worst.abs() < 1e-3 {
            continue;
        }
        case.set(limit, worst - 1e-7);
        let named = Err(Cause::Limit(case.day.network.describe(limit)));
        assert_eq!(verdict(&case), named, "seed {seed}: {blend:?}");
        case.set(limit, worst + 0.004);
        confirmed += usize::from(verdict(&case).is_ok());
        between += usize::from(blend.weights.iter().all(|&it| it < 0.9));
        tried += 1;
    }
    assert!(
        between > 100 && 10 * confirmed > 8 * tried,
        "{between} and {confirmed} of {tried}"
    );
}
