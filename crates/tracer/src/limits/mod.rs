//! The network limits that are near enough to matter.
//!
//! Each section has one voltage limit and one current limit: in each lane, the worst of its buses'
//! and of its lines'. A current limit's `g` is the loading less 1, and a voltage limit's is ten
//! times the excess of squared voltage. Each line of the core has a current limit of its own,
//! numbered after the sections.

mod current;
mod multipliers;
mod price;
mod watched;

use std::sync::Arc;

use grid::cache::{ahead, behind};
use grid::lanes::{F32, F32s, Simd, dispatch, prelude::*, transposed};

use crate::LANES;
use crate::algebra::{mask, splat};
use crate::model::{Calibration, Level, Model};
use crate::plan::Plan;
use crate::response::Responses;
use crate::roster::Roster;
use crate::tree::Cell;
use crate::walk::Worst;
pub use current::Current;
use current::with_reserve;
pub use multipliers::{Multipliers, Site};
use price::REACH;
pub use price::Verdict;
use price::{Margins, Price};
use watched::Watched;

/// `g` for each unit of squared voltage.
pub const VOLTAGE_SCALE: f32 = 10.0;
/// The squared voltage that counts as one unit of slack.
pub const VOLTAGE_SLACK: f32 = 0.12;
/// A soft aim at a floor or ceiling takes at most this share of the room between the two.
const MOST_OF_ROOM: f32 = 0.4;

#[derive(Clone, Copy, Default)]
pub struct Voltage {
    pub price: Price,
    /// 1 where the nearest limit is a ceiling, and −1 where it is a floor.
    pub side: F32s,
    /// The `w` at which the first bus would meet its floor, and its ceiling.
    bounds: [F32s; 2],
    /// The nearer of those buses, as a member.
    pub member: F32s,
    /// How far the linearisation moves the signed multiplier.
    push: F32s,
}

/// The limits being watched at one end of the band.
#[derive(Default)]
pub struct Limits {
    pub aim: Margins,
    /// As in the model's periods, for each lane's own.
    reserves: Vec<[F32s; 3]>,
    periods: Option<[usize; LANES]>,
    calibration: Calibration,
    /// By section.
    pub voltages: Watched<Voltage>,
    /// By place.
    pub currents: Watched<Current>,
}

/// How near a limit must be, in any lane, to be watched.
#[derive(Clone, Copy)]
pub struct Screen<S: Simd> {
    voltage: F32<S>,
    squared_loading: F32<S>,
}

impl<S: Simd> Screen<S> {
    #[inline(always)]
    pub fn simd(&self) -> S {
        self.voltage.simd
    }
}

impl Limits {
    /// Takes each lane's aim, and stops watching anything.
    pub fn prepare(&mut self, model: &Model, plans: &[Plan; LANES], calibration: &Calibration) {
        let each = |value: fn(&Plan) -> f32| F32s(plans.each_ref().map(value));
        self.aim = Margins {
            voltage: each(|plan| plan.voltage_aim),
            current: each(|plan| plan.current_aim),
            lift: each(|plan| plan.lift),
            sink: each(|plan| plan.sink),
            softness: each(|plan| plan.softness),
            barrier: each(|plan| plan.limit_barrier),
        };
        self.voltages.clear(model.sections.len());
        self.currents.clear(model.current_limits());
        let periods = plans.each_ref().map(|plan| plan.period);
        if self.periods == Some(periods) && Arc::ptr_eq(&self.calibration.0, &calibration.0) {
            return;
        }
        (self.periods, self.calibration) = (Some(periods), calibration.clone());
        self.load_reserves(model, periods);
        dispatch!(simd => {
            let is_copy = mask(simd, periods.map(|it| model.periods[it].origin != it));
            for (lanes, &[of_copy, own]) in self.reserves.as_flattened_mut().iter_mut().zip(calibration.0.as_flattened().iter().map(ahead)) {
                lanes.store(lanes.load(simd) * is_copy.select(splat(simd, of_copy), splat(simd, own)));
            }
        });
    }

    fn load_reserves(&mut self, model: &Model, periods: [usize; LANES]) {
        let pair = (model.pair(periods)).map(|pair| pair.map(|it| &it.reserves));
        let Some([first, second]) = pair.filter(|it| it[0].len() == it[1].len()) else {
            return self.take_reserves(periods.map(|it| model.periods[it].reserves.as_flattened()));
        };
        self.reserves.resize(first.len(), Default::default());
        dispatch!(simd => {
            let is_first = mask(simd, periods.map(|it| it == periods[0]));
            let both = first.as_flattened().iter().map(ahead).zip(second.as_flattened().iter().map(ahead));
            for (lanes, (&first, &second)) in self.reserves.as_flattened_mut().iter_mut().map(ahead).zip(both) {
                lanes.store(is_first.select(splat(simd, first), splat(simd, second)));
            }
        });
    }

    /// Each list is empty or has whole tiles.
    fn take_reserves(&mut self, lists: [&[f32]; LANES]) {
        let length = lists.iter().map(|it| it.len()).max().unwrap_or(0);
        self.reserves.resize(length / 3, Default::default());
        let tiles = self.reserves.as_flattened_mut().as_chunks_mut::<LANES>().0;
        dispatch!(simd => for (index, tile) in tiles.iter_mut().enumerate() {
            let mut rows = [splat(simd, 0.0); LANES];
            for (row, list) in rows.iter_mut().zip(lists) {
                *row = F32::load_array_ref(simd, list.as_chunks().0.get(index).unwrap_or(&[0.0; LANES]));
            }
            for (lanes, row) in tile.iter_mut().zip(transposed(rows)) {
                lanes.store(row);
            }
        });
    }

    #[inline(always)]
    pub fn screen<S: Simd>(&self, simd: S) -> Screen<S> {
        let loading = splat(simd, 1.0 - REACH) - self.aim.current.load(simd);
        Screen {
            voltage: (self.aim.voltage.load(simd) + REACH) / VOLTAGE_SCALE
                + self.aim.sink.load(simd),
            squared_loading: loading * loading,
        }
    }

    /// Records a section's worst voltages, if it is watched or has come within reach of a limit.
    #[inline(always)]
    pub fn note_voltage<S: Simd>(
        &mut self,
        screen: Screen<S>,
        section: usize,
        mut high: Worst<S>,
        mut low: Worst<S>,
        voltage: F32<S>,
    ) {
        if let Some([floor, ceiling, _]) = self.reserves.get(section).map(behind) {
            high.value += ceiling.load(voltage.simd);
            low.value += floor.load(voltage.simd);
        }
        let (above, below) = (voltage + high.value, low.value - voltage);
        let near = above.max(below).simd_gt(-screen.voltage).to_bitmask();
        let watched = (self.voltages).screen(section, near, |it| it.price.multiplier = F32s::ZERO);
        watched.bounds = [low.value.into(), (-high.value).into()];
        watched
            .member
            .store(above.simd_gt(below).select(high.site, low.site));
    }

    /// Watches some lines if their squared loading has come within reach of a limit. Returns
    /// their limit, or a spare.
    #[inline(always)]
    pub fn screen_current<S: Simd>(
        &mut self,
        screen: Screen<S>,
        place: usize,
        loading: F32<S>,
    ) -> &mut Current {
        let loading = with_reserve(loading, self.reserves.get(place));
        let near = loading.simd_gt(screen.squared_loading).to_bitmask();
        (self.currents).screen(place, near, |it| it.price.multiplier = F32s::ZERO)
    }

    /// Each watched current limit, with its place and its reserves.
    #[inline(always)]
    pub fn currents_with_reserves(
        &mut self,
    ) -> impl Iterator<Item = (usize, &mut Current, Option<&[F32s; 3]>)> {
        let reserves = &self.reserves;
        (self.currents.iter_mut()).map(|(place, current)| (place, current, reserves.get(place)))
    }

    /// The same for one place, if it is watched.
    #[inline(always)]
    pub fn current_with_reserves(
        &mut self,
        place: usize,
    ) -> Option<(&mut Current, Option<&[F32s; 3]>)> {
        Some((self.currents.get_mut(place)?, self.reserves.get(place)))
    }

    /// Adds the limits' prices to the sections' prices of voltage.
    #[inline(always)]
    pub fn press<S: Simd>(&self, simd: S, model: &Model, level: &Level, cells: &mut [Cell]) {
        for (index, voltage) in self.voltages.iter().filter(|it| level.has(it.0)) {
            let priced = voltage.price.multiplier.load(simd) * voltage.side.load(simd);
            cells[index]
                .pressure
                .accumulate(priced * model.sections[index].strength);
        }
        for (place, current) in self.currents.iter().filter(|it| level.has(it.0)) {
            if let Some(cell) = cells.get_mut(place) {
                let priced =
                    current.price.multiplier.load(simd) * (-0.5 * model.sections[place].rating);
                cell.pressure.accumulate(priced / cell.voltage.load(simd));
            }
        }
    }

    /// Judges and linearises every watched limit.
    #[inline(always)]
    pub fn judge<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        level: &Level,
        cells: &[Cell],
    ) -> Verdict {
        let (screen, sink) = (self.screen(simd), self.aim.sink.load(simd));
        let slack = (screen.voltage / VOLTAGE_SLACK)
            .min(-screen.squared_loading + 1.0)
            .into();
        let aim = self.aim.voltage.load(simd);
        let is_soft = self.aim.softness.load(simd).simd_gt(0.0);
        let (inverse_aim, firmness) = (
            aim.recip(),
            is_soft.select(splat(simd, 0.0), splat(simd, 1.0)),
        );
        let mut verdict = Verdict {
            excess: F32s::splat(-REACH),
            slack,
            ..Verdict::default()
        };
        for (index, watched) in self.voltages.iter_mut().filter(|it| level.has(it.0)) {
            let (section, cell) = (&model.sections[index], &cells[index]);
            let (voltage, scale) = (cell.voltage.load(simd), VOLTAGE_SCALE * section.ratio);
            let (low, high) = (
                watched.bounds[0].load(simd) - voltage,
                voltage - watched.bounds[1].load(simd),
            );
            let slack = high.max(low) * (-section.ratio / VOLTAGE_SLACK);
            // Aims that overlap would make the one multiplier flip between the floor and the ceiling.
            let room = (high + low).min(0.0) * (-MOST_OF_ROOM * scale);
            let share = room.mul_add(inverse_aim, firmness).min(1.0);
            let (low, high) = (sink.mul_add(-share, low), sink.mul_add(share, high));
            let side = high
                .simd_gt(low)
                .select(splat(simd, 1.0), splat(simd, -1.0));
            let priced = watched.price.multiplier.load(simd) * watched.side.load(simd);
            watched.side.store(side);
            watched.price.multiplier.store((priced * side).max(0.0));
            let excess = high.max(low).mul_add(scale, aim * share);
            let (target, _) = watched.price.linearise(
                &self.aim,
                &mut verdict,
                excess,
                slack,
                section.strength / scale,
            );
            watched.push.store(target.mul_sub(side, priced));
        }
        for (place, watched) in self.currents.iter_mut().filter(|it| level.has(it.0)) {
            let (section, rating) = model.current_limit(place);
            let voltage = cells[section].voltage.load(simd);
            let squared = watched.load.load(simd) / voltage;
            let excess = squared.sqrt() - 1.0 + self.aim.current.load(simd);
            let (_, stiffness) =
                watched
                    .price
                    .linearise(&self.aim, &mut verdict, excess, -squared + 1.0, rating);
            watched
                .along
                .store(stiffness * rating.recip() - watched.across.load(simd) * voltage);
        }
        verdict
    }

    /// Gives the sections' responses their voltage limits.
    #[inline(always)]
    pub fn stiffen<S: Simd>(
        &self,
        simd: S,
        model: &Model,
        level: &Level,
        roster: &Roster,
        responses: &mut [Responses],
    ) {
        for (index, voltage) in self.voltages.iter().filter(|it| level.has(it.0)) {
            let (section, response) = (
                &model.sections[index],
                &mut responses[roster.places[index] as usize],
            );
            let scale = VOLTAGE_SCALE * section.ratio * section.strength;
            response
                .push
                .accumulate(voltage.push.load(simd) * section.strength);
            response
                .stiffness
                .accumulate(voltage.price.stiffness.load(simd) * scale);
        }
    }

    /// Moves the voltages' multipliers by a share of their steps.
    #[inline(always)]
    pub fn step_voltages<S: Simd>(
        &mut self,
        share: F32<S>,
        model: &Model,
        level: &Level,
        roster: &Roster,
        changes: &[Responses],
    ) {
        for (index, voltage) in self.voltages.iter_mut().filter(|it| level.has(it.0)) {
            let change = changes[roster.places[index] as usize].change(share.simd).1
                * voltage.side.load(share.simd);
            voltage.price.step(
                change * (VOLTAGE_SCALE * model.sections[index].ratio),
                share,
            );
        }
    }
}
