//! Lets a slow day's solve begin while its supplies are still being probed, since they seldom clash.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use optimiser::{Haste, Hurry, Outlook};

use super::{Probe, Supplies};

/// A day's outlooks, and the supplies that it is asked to keep.
#[derive(Clone)]
pub struct Supplied<'a> {
    pub supplies: Supplies<'a>,
    pub outlooks: Vec<Outlook>,
}

impl Supplied<'_> {
    /// Has `settle` [settle its clashes](super::clashes) by probes, and meanwhile solves it as it is.
    /// That solve is cancelled, and not returned, unless the first probe finds nothing to settle.
    pub fn settle_beside<T>(
        &mut self,
        (settle, probe): (impl FnOnce(&mut Self, Probe) + Send, Probe),
        haste: Hurry,
        solve: impl FnOnce(&Self, Hurry) -> T,
    ) -> Option<T> {
        let (before, [has_probed, is_outdated]) = (self.clone(), [false; 2].map(AtomicBool::new));
        let probe: Probe = &|outlooks, areas, threads, haste| {
            is_outdated.fetch_or(has_probed.swap(true, Relaxed), Relaxed);
            probe(outlooks, areas, threads, haste)
        };
        let solved = std::thread::scope(|scope| {
            scope.spawn(|| {
                settle(self, probe);
                let has_changed = self.supplies.causes != before.supplies.causes
                    || self.outlooks != before.outlooks;
                is_outdated.fetch_or(has_changed, Relaxed);
            });
            solve(&before, &|| match is_outdated.load(Relaxed) {
                true => Haste::Cancelled,
                false => haste(),
            })
        });
        (!is_outdated.load(Relaxed)).then_some(solved)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use optimiser::Outcome;

    use super::*;

    #[test]
    fn a_solve_runs_beside_the_first_probe_and_stands_only_if_that_settles_nothing() {
        for (probes, is_given_up) in [(1, false), (1, true), (2, false)] {
            let mut day = Supplied {
                supplies: Supplies {
                    buses: &[],
                    rows: vec![None],
                    ranges: vec![None],
                    causes: vec![None],
                    is_restored: vec![false],
                },
                outlooks: Vec::new(),
            };
            let (both, stands) = (Barrier::new(2), probes == 1 && !is_given_up);
            let settle = |day: &mut Supplied, probe: Probe| {
                both.wait();
                (0..probes).for_each(|_| _ = probe(&[], &[], 1, &|| Haste::None));
                day.supplies.causes[0] = is_given_up.then_some("a clash");
            };
            let probe: Probe = &|_, _, _, _| Outcome::default();
            let solved = day.settle_beside((settle, probe), &|| Haste::None, |_, haste| {
                both.wait();
                while !stands && haste() < Haste::Cancelled {
                    std::thread::yield_now();
                }
                haste()
            });
            assert_eq!(solved, stands.then_some(Haste::None));
            assert_eq!(day.supplies.cause(0).is_some(), is_given_up);
        }
    }
}
