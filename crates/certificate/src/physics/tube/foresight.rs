//! About how far forecast error lowers any squared voltage, before there is a tube. No bound relies on it.

use super::steady::Scene;
use crate::physics::lanes::greater;
use crate::physics::model::Part;

/// The errors at a bus and below it, and the most that they lower a squared voltage against its own.
#[derive(Clone, Copy, Default)]
struct Below {
    radius: f32,
    shortfall: f32,
    fall: f32,
}

impl Below {
    fn with_bus(self, Scene { period, .. }: Scene, bus: u32) -> Self {
        let at = |list: &[f64]| list.get(bus as usize).map_or(0.0, |&it| it as f32);
        Self {
            radius: self.radius + at(&period.uncertainty),
            shortfall: self.shortfall + at(&period.shortfall),
            ..self
        }
    }

    fn through(self, size: f32, resistance: f32) -> Self {
        let fall = self.fall + 2.0 * (size * self.radius + resistance * self.shortfall);
        Self { fall, ..self }
    }

    fn join(&mut self, other: Self) {
        self.radius += other.radius;
        self.shortfall += other.shortfall;
        self.fall = greater(self.fall, other.fall);
    }
}

/// It leaves out the losses, and what falls within a street grid.
pub fn doubted_fall(scene @ Scene { model, .. }: Scene) -> f32 {
    let (mut rows, mut inside) = (vec![Below::default(); model.rows.len()], Vec::new());
    for lateral in &model.laterals {
        let lines = &model.lines[lateral.rows.clone()];
        inside.clear();
        inside.push(Below::default());
        inside.extend((lines.iter()).map(|it| Below::default().with_bus(scene, it.bus)));
        for (place, line) in lines.iter().enumerate().rev() {
            let passed = inside[1 + place].through(line.size, line.resistance);
            inside[usize::from(line.parent)].join(passed);
        }
        rows[lateral.parent].join(inside[0]);
    }
    for part in &model.parts {
        match part {
            Part::Branches(indices) => {
                for index in indices.clone().rev().filter(|&it| it > 0) {
                    let row = &model.rows[index];
                    let own = rows[index].with_bus(scene, row.bus);
                    rows[row.parent as usize].join(own.through(row.z.size, row.z.parts[0]));
                }
            }
            &Part::Mesh(mesh) => {
                let mesh = &model.meshes[mesh];
                let own = |row: usize| rows[row].with_bus(scene, model.rows[row].bus);
                let buses = Vec::from_iter(mesh.rows.clone().map(own));
                let moved = match mesh.is_street_grid() {
                    true => vec![0.0; buses.len()],
                    false => mesh.moved_by(buses.iter().map(|it| it.radius + it.shortfall)),
                };
                for (own, moved) in buses.into_iter().zip(moved) {
                    let fall = own.fall + 2.0 * moved;
                    rows[mesh.root].join(Below { fall, ..own });
                }
            }
        }
    }
    rows[0].fall
}

#[cfg(test)]
mod tests {
    use grid::{Area, Conditions, ForecastError, narrow};
    use num_complex::Complex32;
    use synthetic::{AreaKind, AreaSpec};

    use super::super::{Scene, Widths};
    use crate::physics::enclosure::{Claim, Enclosure};
    use crate::physics::model::Model;
    use crate::physics::skeleton::Skeleton;

    #[test]
    fn the_first_tube_holds_what_forecast_error_does_to_long_feeders() {
        for kind in [AreaKind::LongLv, AreaKind::Congested] {
            let mut spec = AreaSpec::of_kind(kind, 5, 900);
            let (load, solar) = (0.05, 0.1);
            spec.forecast_error = Some(ForecastError { load, solar });
            let area = Area::parse(&spec.files(96)).unwrap();
            let day = area.day(&Conditions::new(area.forecast.start, 96)).unwrap();
            let (model, skeleton) = (&Model::new(&day).unwrap(), &Skeleton::new(&[[0]], &[]));
            for period in (0..96).step_by(4).map(|it| day.period(it)) {
                let (period, mut space) = (&period, Enclosure::default());
                let claim = Claim {
                    model,
                    period,
                    skeleton,
                    is_thorough: false,
                };
                let mut plan = |_, _, outputs: &mut [Complex32]| {
                    (outputs.iter_mut().zip(&period.plan)).for_each(|(own, &it)| *own = narrow(it));
                };
                let held = space.find(claim, &mut plan).unwrap().unwrap();
                let scene = Scene {
                    model,
                    period,
                    witnesses: &space.witnesses,
                };
                assert_eq!(held.fall, Widths::guess(scene, false).fall, "{kind:?}");
            }
        }
    }
}
