//! A rated coupler between the busbars of transformers in parallel.
//!
//! It closes a loop with their stand-ins, in which its own impedance is not negligible. That only
//! scales its current, so its limit is scaled alike. The transformers' ratings are left to the guards.

use super::feeds::Feed;
use super::{Scene, StandIn};
use crate::circuit::Groups;
use crate::{Branch, Complex};

pub(super) struct Coupler {
    /// The switches in a row that make it.
    pub links: Vec<usize>,
    pub limit: f64,
    /// For each transformer, whether it feeds the first busbar.
    pub is_near: Vec<bool>,
}

impl Scene<'_> {
    /// The one coupler that joins a bank's two busbars, if nothing else joins them.
    pub(super) fn coupler(
        &self,
        bank: &[&Feed],
        zone: &[bool],
        leaders: &[usize],
    ) -> Option<Coupler> {
        let (links, near) = (&self.circuit.links, leaders[bank[0].ends[1]]);
        let busbars = || bank.iter().map(|it| leaders[it.ends[1]]);
        let far = busbars().find(|&it| it != near)?;
        let from_near = |at: usize| {
            let [from, to] = links[at].ends();
            let node = [(from, to), (to, from)]
                .into_iter()
                .find(|it| leaders[it.0] == near && leaders[it.1] != near)?
                .1;
            let (mut row, end) = self.switches_on(node, &[at]);
            row.insert(0, at);
            (leaders[end] == far).then_some(row)
        };
        let row = (0..links.len())
            .filter(|&at| self.is_switch(at))
            .find_map(from_near)?;
        let mut parts = Groups::new(zone.len());
        for at in (0..links.len()).filter(|&at| self.is_closed(at) && at != row[0]) {
            let [from, to] = links[at].ends();
            if !zone[from] && !zone[to] {
                parts.join(from, to);
            }
        }
        let is_alone =
            parts.leader(near) != parts.leader(far) && busbars().all(|it| it == near || it == far);
        is_alone.then(|| Coupler {
            limit: self.least_limit(&row),
            links: row,
            is_near: busbars().map(|it| it == near).collect(),
        })
    }
}

impl Coupler {
    /// `stand_ins` has the impedance of each transformer's. The true current differs by up to
    /// `stray` from the one that their shares give.
    pub fn stand_in(
        &self,
        own: &Branch,
        impedance: Complex,
        stand_ins: &[Complex],
        stray: f64,
    ) -> StandIn {
        let side = |is_near: bool| {
            let members = stand_ins
                .iter()
                .zip(&self.is_near)
                .filter(|it| *it.1 == is_near);
            members.map(|it| it.0.inv()).sum::<Complex>().inv()
        };
        let round = side(true) + side(false);
        let scale = (round / (round + impedance)).norm();
        let branch = Branch {
            impedance,
            limits: [(self.limit - stray) * scale; 2],
            ..own.clone()
        };
        StandIn {
            branch,
            outer_limits: [(self.limit + stray) * scale; 2],
        }
    }
}
