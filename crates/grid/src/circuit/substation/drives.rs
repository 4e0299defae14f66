//! Whether the file bears out that a substation's taps move, in step, to keep the band.

use super::feeds::Feed;
use super::{Regulation, Scene};
use crate::circuit::{Drive, Link};
use crate::{Error, Result};

/// A band that was written down may have been rounded by this much.
const ROUNDING: f64 = 1e-6;

impl Scene<'_> {
    fn first_link(&self, feed: &Feed) -> &Link {
        &self.circuit.links[feed.links[0]]
    }

    pub(super) fn check_drives(&self, feeds: &[Feed], regulation: &Regulation) -> Result<()> {
        let is_controlled = |it: &&Feed| matches!(self.first_link(it).drive, Drive::Controlled(_));
        let controlled = feeds.iter().find(is_controlled);
        for feed in feeds {
            let link = self.first_link(feed);
            let cause = match (&link.drive, controlled) {
                (Drive::Still(why), _) => why.clone(),
                (Drive::Presumed | Drive::Marked, Some(other)) => {
                    format!("it has no controller, beside {} that has one", other.name)
                }
                _ if link.hold.node.is_some_and(|it| it != feed.ends[1]) => {
                    "its controller holds another side than the busbar's".to_owned()
                }
                _ => {
                    self.check_held(link, regulation.band)?;
                    continue;
                }
            };
            return Err(self.not_regulated(&feed.name, &cause));
        }
        Ok(())
    }

    fn check_held(&self, link: &Link, [bottom, top]: [f64; 2]) -> Result<()> {
        match link.held_voltages() {
            Some([low, high]) if low < bottom - ROUNDING || top + ROUNDING < high => {
                let [low, high] = [low, high].map(|it| (it * 1e6).round() / 1e6);
                let cause = format!(
                    "its controller and its steps may give {low} to {high} pu, so interface_voltage_pu must take that in"
                );
                Err(Error::new(&self.circuit.file, &link.branch.name, cause))
            }
            _ => Ok(()),
        }
    }

    /// Taps that stand apart drive a current round their transformers.
    pub(super) fn check_in_step(&self, bank: &[&Feed]) -> Result<()> {
        let links = || bank.iter().map(|it| self.first_link(it));
        let mut set = links().filter(|it| it.hold.voltages.is_some());
        let setting = |it: &Link| (it.hold.voltages, it.hold.tuning.clone());
        if let Some(first) = set.next()
            && let Some(other) = set.find(|it| setting(it) != setting(first))
        {
            let cause = format!(
                "its controller differs from that of {} in its voltages, class, level or tolerance, so their taps run apart",
                first.branch.name
            );
            return Err(self.not_regulated(&other.branch.name, &cause));
        }
        let steps = |link: &Link| link.ignored_tap.as_ref().map(|it| it.steps);
        let ignored = links().find_map(|it| Some((it, it.ignored_tap.as_ref()?)));
        match ignored.filter(|(link, _)| links().any(|it| steps(it) != steps(link))) {
            Some((link, tap)) => Err(Error::new(
                &self.circuit.file,
                &link.branch.name,
                &tap.cause,
            )),
            None => Ok(()),
        }
    }
}
