//! Accounts as a summary's links and column limits.

use summary::{Facets, Link, Summary};

use super::accounts::Entry;
use super::{Accounts, Layout, MOST_CLASSES, MOST_POLES, POLES, USE};

/// A pole's weight moves the exchange by tens of MVA, so its lower limit is scaled down like the facets.
pub(super) const POLE_SCALE: f64 = 0.25;

impl Accounts {
    pub(crate) fn layout(&self) -> Layout {
        self.layout
    }

    /// The two budgets, then each period's accounts. A zero is written out, so that all summaries
    /// of one layout have the same terms.
    pub(crate) fn links(&self) -> Vec<Link> {
        let budget = |side: usize| {
            let entries = self.entries.iter().enumerate();
            let terms = entries.map(|(period, entries)| (period, USE, entries[side].share));
            Link {
                terms: terms.collect(),
                max: 1.0,
            }
        };
        let mut links = vec![budget(0), budget(1)];
        for (period, entries) in self.entries.iter().enumerate() {
            for class in 0..self.layout.classes {
                for (side, entry) in entries.iter().enumerate() {
                    let balance = self.layout.balance(class, side);
                    let mut terms = vec![(period, balance, 1.0), (period, USE, entry.usage[class])];
                    let gains = self.layout.pole_columns().zip(&entry.gains);
                    terms.extend(gains.map(|(column, gain)| (period, column, 0.0 - gain[class])));
                    terms.extend(period.checked_sub(1).map(|before| (before, balance, -1.0)));
                    let max = entry.grant[class];
                    links.push(Link { terms, max });
                }
            }
        }
        links
    }

    /// `None` unless a valid summary's links have exactly that form.
    pub fn read(summary: &Summary) -> Option<Self> {
        let layout = Layout::of(&summary.periods[0].columns)?;
        if layout.poles > MOST_POLES || layout.classes > MOST_CLASSES {
            return None;
        }
        let mut entries = vec![[Entry::default(); 2]; summary.periods.len()];
        let (budgets, chains) = summary.links.split_first_chunk::<2>()?;
        let mut chains = chains.iter();
        for (period, entries) in entries.iter_mut().enumerate() {
            for (entry, budget) in entries.iter_mut().zip(budgets) {
                entry.share = budget.terms.get(period)?.2;
            }
            for class in 0..layout.classes {
                for entry in &mut *entries {
                    let Link { terms, max } = chains.next()?;
                    (entry.grant[class], entry.usage[class]) = (*max, terms.get(1)?.2);
                    for (pole, gains) in entry.gains.iter_mut().enumerate().take(layout.poles) {
                        gains[class] = 0.0 - terms.get(2 + pole)?.2;
                    }
                }
            }
        }
        let accounts = Self { layout, entries };
        (accounts.links() == summary.links).then_some(accounts)
    }
}

/// Adds the rows that only limit a period's further columns.
pub(crate) fn push_limits(facets: &mut Facets, layout: Layout) {
    let mut limit = |columns: std::ops::Range<usize>, coefficient: f64, bound: f64| {
        let mut row = vec![0.0; layout.width()];
        row[columns].fill(coefficient);
        facets.push(&row, bound);
    };
    limit(USE..POLES + layout.poles, 1.0, 1.0);
    for balance in layout.balance(0, 0)..layout.width() {
        limit(balance..balance + 1, -1.0, 0.0);
    }
    for pole in layout.pole_columns() {
        limit(pole..pole + 1, -POLE_SCALE, 0.0);
    }
}
