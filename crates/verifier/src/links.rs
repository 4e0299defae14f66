//! Reads a summary's links, which must have this form on each side: the stores' stock, and their room.
//!
//! ```text
//! 0 ≤ B_ct ≤ B_c,t-1 + b_ct - κ_ct z_t + Σ ρ_crt y_rt        B_c,-1 = 0
//! Σ k_t z_t ≤ 1                                              k_t ≥ 0, κ_ct ≥ 0
//! ```
//!
//! Its facets must keep z and each y from being negative, and their sum to 1.

use std::ops::Range;

use summary::columns::{Layout, POLES, USE};
use summary::{Link, Summary};

/// One side's links in one period.
#[derive(Clone, Default)]
pub struct Entry {
    pub k: f64,
    /// By class.
    pub accounts: Vec<Account>,
}

/// In MWh.
#[derive(Clone)]
pub struct Account {
    pub b: f64,
    pub kappa: f64,
    /// By pole.
    pub rho: Vec<f64>,
}

/// By period and side. `None` unless the first links are the two budgets, and then each period's accounts.
pub fn read(summary: &Summary, layout: Layout) -> Option<Vec<[Entry; 2]>> {
    let mut links = summary.links.iter();
    let mut entries = vec![<[Entry; 2]>::default(); summary.periods.len()];
    for side in 0..2 {
        let budget = links.next().filter(|it| it.max <= 1.0)?;
        let shares = coefficients(budget, (0..entries.len()).map(|t| (t, USE)))?;
        for (entries, k) in entries.iter_mut().zip(shares) {
            entries[side].k = (k >= 0.0).then_some(k)?;
        }
    }
    for (t, entries) in entries.iter_mut().enumerate() {
        for (class, side) in (0..layout.classes).flat_map(|class| [(class, 0), (class, 1)]) {
            let (link, balance) = (links.next()?, layout.balance(class, side));
            let own = [balance]
                .into_iter()
                .chain(USE..POLES + layout.poles)
                .map(|it| (t, it));
            let mut found =
                coefficients(link, own.chain(t.checked_sub(1).map(|it| (it, balance))))?;
            (found[0] == 1.0 && (t == 0 || found.pop() == Some(-1.0))).then_some(())?;
            let (b, kappa) = (link.max, (found[1] >= 0.0).then_some(found[1])?);
            let rho = found[2..].iter().map(|it| -it).collect();
            entries[side].accounts.push(Account { b, kappa, rho });
        }
    }
    summary
        .periods
        .iter()
        .all(|it| limits_columns(it, layout))
        .then_some(entries)
}

/// A link's coefficients, if it has exactly these periods and columns.
fn coefficients(link: &Link, places: impl Iterator<Item = (usize, usize)>) -> Option<Vec<f64>> {
    let terms = || link.terms.iter();
    (terms().map(|it| (it.0, it.1)).eq(places)).then(|| terms().map(|it| it.2).collect())
}

fn limits_columns(period: &summary::Period, layout: Layout) -> bool {
    // A row with one coefficient in some columns, and 0 in the others.
    let has = |columns: Range<usize>, is_enough: fn(f64, f64) -> bool| {
        period.facets.iter().any(|(row, bound)| {
            let due = |it: usize| {
                if columns.contains(&it) {
                    row[columns.start]
                } else {
                    0.0
                }
            };
            is_enough(row[columns.start], bound) && (0..row.len()).all(|it| row[it] == due(it))
        })
    };
    period.columns == layout.names()
        && has(USE..POLES + layout.poles, |own, bound| {
            own > 0.0 && bound <= own
        })
        && (USE..layout.width()).all(|it| has(it..it + 1, |own, bound| own < 0.0 && bound <= 0.0))
}
