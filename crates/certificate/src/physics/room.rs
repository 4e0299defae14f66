//! What a proof set aside at each limit for forecast error. It is advice for a search, and no proof reads it.

use grid::Limit;
use grid::cache::{ahead, prefetch};

use super::enclosure::Enclosure;
use super::model::{Model, Row};

/// The next proof's bounds differ, the more so the less its equations contract. For each unit of the
/// contraction, voltages and currents get these shares more.
const SPARE: [f32; 2] = [0.1, 0.4];

/// Each pair is for a witness whose plants keep within their firm power, and for any witness.
#[derive(Clone, Debug)]
pub struct Room {
    /// By bus: above its floor, and below its ceiling.
    voltages: Vec<[[f32; 2]; 2]>,
    /// By branch.
    currents: Vec<[f32; 2]>,
}

impl Room {
    /// From the working space of a proof that has succeeded.
    pub(super) fn new(model: &Model, space: &Enclosure) -> Self {
        let (network, follower) = (&model.day.network, &space.follower);
        prefetch(&network.buses);
        // A search knows the regulators' dead bands already.
        let mut plays = vec![0.0; model.rows.len()];
        for (index, row) in model.rows.iter().enumerate() {
            plays[index] = row.play.unwrap_or(plays[row.parent as usize]);
        }
        let [of_voltages, of_currents] = SPARE.map(|it| 1.0 + it * follower.contraction);
        let mut voltages = vec![[[0.0; 2]; 2]; network.buses.len()];
        let mut enter = |rows: &[Row], node: usize, play: f32| {
            let squares = [0, 1].map(|side| {
                [&follower.firm_doubt, &follower.doubt]
                    .map(|it| (it.voltages[node][side] - play) * of_voltages)
            });
            for row in rows.iter().map(ahead) {
                let per_square = 0.5 * network.buses[row.bus as usize].v_min as f32 / row.limits[0];
                voltages[row.bus as usize] = squares.map(|side| side.map(|it| it * per_square));
            }
        };
        for (node, &play) in plays.iter().enumerate().skip(1) {
            enter(&model.rows[node..=node], node, play);
        }
        for (lateral, node) in model.laterals.iter().zip(model.rows.len()..) {
            let rows = &model.lateral_rows[lateral.rows.clone()];
            enter(rows, node, plays[lateral.parent]);
        }
        let mut currents = vec![[0.0_f32; 2]; network.branches.len()];
        for (place, watched) in space.tube.watchlist.ratings.iter().enumerate() {
            let own = (space.judge)
                .room((&space.witnesses, &space.tube.watchlist), place)
                .map(|it| it * of_currents);
            let most = &mut currents[watched.rating.branch];
            let any = if own[1] > 0.0 { own[1] } else { own[0] };
            *most = [most[0].max(own[0]), most[1].max(any)];
        }
        Self { voltages, currents }
    }

    /// In per unit for a voltage, and as a share of the rating for a current. It is 0 where the proof didn't show it.
    pub fn at(&self, limit: Limit) -> [f32; 2] {
        match limit {
            Limit::LowVoltage(bus) => self.voltages[bus][0],
            Limit::HighVoltage(bus) => self.voltages[bus][1],
            Limit::Current(branch) => self.currents[branch],
        }
    }
}
