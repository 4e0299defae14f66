//! What has come up from below each row, in a sweep.

use grid::lanes::Simd;

use super::sources::Sources;
use super::sum::Sum;
use crate::physics::model::Outlet;

#[derive(Clone, Debug, Default)]
pub struct Below {
    /// The slots of the running sums.
    pub sums: Vec<Sum>,
    /// For each feed, what its laterals pass on. Those that have only idle ones are last, and may be missing.
    pub feeds: Vec<Sum>,
}

impl Below {
    /// A row's F.
    #[inline(always)]
    pub fn flow<S: Simd>(&self, simd: S, sources: &Sources, index: usize) -> Sum {
        let row = &sources.model.rows[index];
        let mut sum = self.sums[row.from as usize];
        if let Some(feed) = row.feed.and_then(|it| self.feeds.get(it as usize)) {
            sum.add(simd, feed);
        }
        if let Some(injected) = sources.injected(simd, index) {
            sum.add(simd, &injected);
        }
        sum
    }

    #[inline(always)]
    pub fn pass_on<S: Simd>(&mut self, simd: S, mut sum: Sum, outlet: Outlet) {
        sum.add(simd, &self.sums[outlet.joins as usize]);
        self.sums[outlet.onto as usize] = sum;
    }
}
