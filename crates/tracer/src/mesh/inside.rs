//! The buses inside the core's lines. Their power is shared between each line's ends while the core
//! is solved, and then a walk back along the line finds their voltages and loadings.

use grid::lanes::{C32, C32s, F32, Simd, prelude::*};

use super::{Link, Mesh};
use crate::algebra::scale_add;
use crate::devices::Reader;
use crate::limits::{Limits, Screen};
use crate::model::Model;
use crate::tree::{COLLAPSE, Cell};
use crate::walk::{Heaviest, Worst, Worsts};

#[derive(Default)]
pub struct Inside {
    /// For each line with any stops: what its `to` end stands in for, and then what each stop gives.
    given: Vec<C32s>,
    /// How much of that the walks have read.
    read: usize,
    /// For each node, the worst of the ceilings and of the floors that share its price.
    voltages: Vec<[Worsts; 2]>,
}

impl Inside {
    /// Adds every stop's power to the flows of its line's ends.
    #[inline(always)]
    pub fn share_out<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        mesh: &Mesh,
        reader: Reader,
        cells: &mut [Cell],
    ) {
        self.given.clear();
        self.read = 0;
        for link in mesh.links.iter().filter(|link| !link.stops.is_empty()) {
            let (first, mut all, mut shared) = (self.given.len(), C32::zero(simd), C32::zero(simd));
            self.given.push(C32s::ZERO);
            for stop in &link.stops {
                let given = reader.given(stop.member, reader.positions[stop.section].load(simd));
                self.given.push(given.into());
                all += given;
                shared = given.mul_add(stop.share, shared);
            }
            self.given[first].store(shared);
            cells[link.to].flow.accumulate(-shared);
            cells[link.from].flow.accumulate(shared - all);
        }
        self.voltages.clear();
        for section in &model.sections[..model.core] {
            let own = &model.members[section.members.end - 1];
            let limits = [own.below_ceiling, own.floor];
            let [high, low] = [
                Worst::new(simd, limits[0], own.site),
                Worst::new(simd, limits[1], own.site),
            ];
            self.voltages.push([high.into(), low.into()]);
        }
    }

    /// Walks the next line, given the power that it delivers to its `to` end. Returns its most loaded branch.
    #[inline(always)]
    pub fn walk<S: Simd>(
        &mut self,
        model: &Model,
        link: &Link,
        mut flow: C32<S>,
        cells: &[Cell],
    ) -> Heaviest<S> {
        let simd = flow.re.simd;
        let start = cells[link.to].voltage.load(simd);
        let (mut voltage, mut inverse) = (start, start.recip());
        let (slope, mut heaviest) = (-inverse * inverse, Heaviest::none(simd));
        let count = link.stops.len() + usize::from(!link.stops.is_empty());
        let given = &self.given[self.read..][..count];
        self.read += count;
        if let Some((shared, given)) = given.split_first() {
            flow += shared.load(simd);
            for ((stop, line), given) in link.stops.iter().zip(&link.lines).zip(given) {
                heaviest.weigh(line, flow, voltage, inverse);
                let (z, current) = (C32::splat(simd, line.impedance), flow.norm_sqr() * inverse);
                let rise = current.mul_add(line.impedance.norm_sqr(), flow.dot(z) * 2.0);
                flow = scale_add(z, current, flow) - given.load(simd);
                voltage = (voltage + rise).max(COLLAPSE);
                inverse = rise.mul_add(slope, inverse);

                let above = voltage - cells[stop.section].voltage.load(simd);
                let (member, [high, low]) = (
                    &model.members[stop.member],
                    &mut self.voltages[stop.section],
                );
                high.include(above + member.below_ceiling, member.site);
                low.include(-above + member.floor, member.site);
            }
        }
        heaviest.weigh(&link.lines[link.stops.len()], flow, voltage, inverse);
        heaviest
    }

    /// Notes the nodes' voltage limits, once every line has been walked.
    #[inline(always)]
    pub fn note_voltages<S: Simd>(
        &self,
        screen: Screen<S>,
        lift: F32<S>,
        model: &Model,
        cells: &[Cell],
        limits: &mut Limits,
    ) {
        let simd = lift.simd;
        for (index, [high, low]) in self.voltages.iter().enumerate().skip(1) {
            let mut high = high.load(simd);
            high.value += lift * model.sections[index].lift;
            limits.note_voltage(
                screen,
                index,
                high,
                low.load(simd),
                cells[index].voltage.load(simd),
            );
        }
    }
}
