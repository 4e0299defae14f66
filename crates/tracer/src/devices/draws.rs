//! What each bus draws, as a function of its section's pool.
//!
//! Every sweep reads all of this, so it is kept small. Most buses draw the same in every lane, and
//! only the others have lanes of their own.

use grid::lanes::{C32, C32s, Simd};
use num_complex::Complex32;

use crate::algebra::by_parts;
use crate::model::Model;
use crate::{LANES, Task};

/// `fixed − pooled * u`, part by part, where `u` is the pool's position.
#[derive(Clone, Copy, Default)]
struct Draw<T> {
    fixed: T,
    pooled: T,
}

#[derive(Default)]
pub struct Draws {
    /// For each member, the part that all lanes share, and the place of the rest.
    shared: Vec<(Draw<Complex32>, u32)>,
    /// The first is zero, and serves every member whose lanes are alike.
    own: Vec<Draw<C32s>>,
}

impl Draws {
    /// Starts from each lane's fixed loads.
    pub fn start(&mut self, model: &Model, tasks: &[Task; LANES], one_period: bool) {
        let demands = tasks.map(|task| &model.periods[task.period].demand);
        self.shared.clear();
        self.own.clear();
        self.own.push(Draw::default());
        if one_period {
            self.shared.extend(demands[0].iter().map(|&fixed| {
                (
                    Draw {
                        fixed,
                        pooled: Complex32::ZERO,
                    },
                    0,
                )
            }));
            return;
        }
        self.shared.resize(model.members.len(), Default::default());
        for member in 0..model.members.len() {
            let own = self.own(member);
            for (lane, demand) in demands.iter().enumerate() {
                own.fixed.set_lane(lane, demand[member]);
            }
        }
    }

    #[inline(always)]
    fn own(&mut self, member: usize) -> &mut Draw<C32s> {
        let (_, place) = &mut self.shared[member];
        if *place == 0 {
            *place = self.own.len() as u32;
            self.own.push(Draw::default());
        }
        &mut self.own[*place as usize]
    }

    /// Adds a device that gives `middle + pooled * u`. Unless it `varies`, its lanes are alike.
    #[inline(always)]
    pub fn add<S: Simd>(&mut self, member: usize, middle: C32<S>, pooled: C32<S>, varies: bool) {
        if varies {
            let own = self.own(member);
            own.fixed.accumulate(-middle);
            own.pooled.accumulate(pooled);
        } else {
            let (shared, _) = &mut self.shared[member];
            shared.fixed -= Complex32::new(middle.re[0], middle.im[0]);
            shared.pooled += Complex32::new(pooled.re[0], pooled.im[0]);
        }
    }

    /// What a member draws while its singles are at the middle of their ranges.
    #[inline(always)]
    pub fn at<S: Simd>(&self, member: usize, pool: C32<S>) -> C32<S> {
        let (simd, (shared, place)) = (pool.re.simd, self.shared[member]);
        let own = &self.own[place as usize];
        let fixed = own.fixed.load(simd) + C32::splat(simd, shared.fixed);
        fixed
            - by_parts(
                own.pooled.load(simd) + C32::splat(simd, shared.pooled),
                pool,
            )
    }
}
