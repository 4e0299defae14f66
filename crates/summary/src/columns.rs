//! The columns of flexgate's own summaries, and their positions. `docs/internals/energy.md` says what they mean.

use std::ops::Range;

pub const USE: usize = 2;
/// The first pole's weight. After the poles come each class's two balances.
pub const POLES: usize = 3;

/// How many poles and classes of store a summary has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Layout {
    pub poles: usize,
    pub classes: usize,
}

impl Layout {
    /// `None` if these are not the names of any layout.
    pub fn of(columns: &[String]) -> Option<Self> {
        let poles = columns.iter().filter(|it| it.starts_with("pole_")).count();
        let classes = columns.len().checked_sub(POLES + poles)? / 2;
        Some(Self { poles, classes }).filter(|layout| layout.names() == columns)
    }

    pub fn width(self) -> usize {
        self.balance(self.classes, 0)
    }

    pub fn pole_columns(self) -> Range<usize> {
        POLES..POLES + self.poles
    }

    /// The column of a class's stored energy on side 0, and of its room on side 1.
    pub fn balance(self, class: usize, side: usize) -> usize {
        POLES + self.poles + 2 * class + side
    }

    pub fn names(self) -> Vec<String> {
        let poles = (1..=self.poles).map(|pole| format!("pole_{pole}"));
        let sides = |class| ["stored", "room"].map(|side| format!("class_{class}_{side}_mwh"));
        let first = ["p_mw", "q_mvar", "energy_use"].map(String::from);
        (first.into_iter().chain(poles))
            .chain((1..=self.classes).flat_map(sides))
            .collect()
    }
}
