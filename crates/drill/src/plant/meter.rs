//! The exchange that an area's meter shows.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use grid::{Area, Conditions};
use jiff::Timestamp;

/// Whether each tie's branch is closed.
type Branches = BTreeMap<usize, bool>;

pub struct Meter {
    /// The first period's plan, and then the last setpoint followed.
    pub exchange: [f64; 2],
    /// The ties as they were when it was read.
    read_under: Branches,
    /// The ties as they are.
    pub branches: Branches,
}

impl Meter {
    pub fn new(exchange: [f64; 2], branches: Branches) -> Self {
        Self {
            exchange,
            read_under: branches.clone(),
            branches,
        }
    }

    pub fn show(&mut self, exchange: [f64; 2]) {
        (self.exchange, self.read_under) = (exchange, self.branches.clone());
    }

    pub fn has_switched(&self) -> bool {
        self.read_under != self.branches
    }

    /// Adds the load of each section that has come since it was read, less those that have gone.
    pub fn move_sections(&mut self, model: &Area, time: Timestamp) -> Result<()> {
        let before = plan(model, time, &self.read_under)?;
        let after = plan(model, time, &self.branches)?;
        self.show([0, 1].map(|axis| self.exchange[axis] + after[axis] - before[axis]));
        Ok(())
    }
}

pub fn plan(model: &Area, time: Timestamp, branches: &Branches) -> Result<[f64; 2]> {
    let mut conditions = Conditions::new(time, 1);
    conditions.branches.extend(branches);
    let exchange = model.day(&conditions)?.plan_exchange(0);
    exchange.context("its plan has no power flow")
}
