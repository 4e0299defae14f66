//! Small areas with one or two tap changers inside, in a row or side by side, and perhaps behind a loop.

use std::fmt::Write;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Solution, random_area};
use crate::{AreaFiles, Network};

const STEP: f64 = 0.01;

pub struct RegulatedArea {
    pub files: AreaFiles,
    /// The same with its taps standing still.
    pub fixed: AreaFiles,
    taps: Vec<Taps>,
}

struct Taps {
    name: String,
    band: [f64; 2],
    /// Either way from neutral.
    steps: i32,
}

impl RegulatedArea {
    pub fn new(seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut ends = vec![
            [1, 2],
            [2, 3],
            [3, 4],
            [4, 5],
            [random.random_range(2..=5), 6],
            [6, 7],
        ];
        ends.extend(seed.is_multiple_of(3).then_some([1, 3]));
        let (mut branches, mut stated, mut taps) = (String::new(), Vec::new(), Vec::new());
        for (row, [from, to]) in (1..).zip(ends) {
            let [mut r, mut x, mut b, mva] = [0.02..0.08, 0.02..0.08, 0.0..0.04, 4.0..7.0]
                .map(|it| random.random_range::<f64, _>(it));
            if row == 3 || (row == 5 && seed % 4 > 1) {
                (r, x, b) = (r / 8.0, 3.0 * x, -b / 20.0);
                let (low, steps) = (random.random_range(1.0..1.02), random.random_range(3..=6));
                let (band, ratio) = (
                    [low, low + 0.016],
                    [-STEP, STEP].map(|it| 1.0 + it * f64::from(steps)),
                );
                stated.push(format!(
                    "{{ branch = {row}, voltage_pu = {band:?}, ratio = {ratio:?}, step = {STEP} }}"
                ));
                let name = format!("branch {row}");
                taps.push(Taps { name, band, steps });
            }
            writeln!(
                branches,
                "{from} {to} {r} {x} {b} {mva} 0 0 0 0 1 -360 360;"
            )
            .expect("a string accepts any text");
        }
        let buses = String::from_iter(
            (2..=7).map(|it| format!("{it} 1 0.3 0.1 0 0 1 1 0 20 1 1.05 0.95;\n")),
        );
        let mut fixed = random_area(seed);
        fixed.network = format!(
            "mpc.version = '2'; mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9;\n{buses}];
mpc.gen = [1 0 0 99 -99 1.02 10 1 99 -99];
mpc.branch = [{branches}];"
        )
        .into();
        fixed.devices = Some(
            "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile
near,3,solar,2,1,,,,,sun,
store,5,battery,3,3,,200,0.5,,,
far,7,wind,4,2,,,,,sun,\n"
                .into(),
        );
        let mut files = fixed.clone();
        files
            .settings
            .extend(format!("regulators = [{}]\n", stated.join(", ")).bytes());
        Self { files, fixed, taps }
    }

    /// Of all positions of the taps in the `fixed` network, those at which no controller would or could move.
    /// Each comes with its flow, and whether some taps are at an end.
    pub fn resting(
        &self,
        fixed: &Network,
        solve: impl Fn(&Network) -> Option<Solution>,
    ) -> Vec<(Network, Solution, bool)> {
        let mut all = vec![Vec::new()];
        for taps in &self.taps {
            let with = |others: &Vec<i32>| {
                Vec::from_iter((-taps.steps..=taps.steps).map(|it| [others, &[it][..]].concat()))
            };
            all = all.iter().flat_map(with).collect();
        }
        let place = |taps: &Taps| {
            (fixed.branches.iter().position(|it| it.name == taps.name)).expect("it is on")
        };
        let rest = |positions: Vec<i32>| {
            let (mut network, mut each) = (fixed.clone(), self.taps.iter().zip(&positions));
            for (taps, &position) in each.clone() {
                network.branches[place(taps)].tap = (1.0 + STEP * f64::from(position)).into();
            }
            let flow = solve(&network)?;
            let rests = each.clone().all(|(taps, &position)| {
                let voltage = flow.voltages[network.branches[place(taps)].to].norm();
                (voltage >= taps.band[0] || position == -taps.steps)
                    && (voltage <= taps.band[1] || position == taps.steps)
            });
            rests.then(|| (network, flow, each.any(|it| it.1.abs() == it.0.steps)))
        };
        all.into_iter().filter_map(rest).collect()
    }
}
