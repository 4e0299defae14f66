//! The transformers that leave the high side, each with the breakers and windings that belong to it.

use super::chain::{Chain, Disc};
use super::idle::Idle;
use super::{Regulation, Scene};
use crate::circuit::energise::open;
use crate::circuit::{Equipment, Groups, Link, Taps};
use crate::{Complex, Error, Result, limits};

/// Each takes a pass over the high side.
const MOST_BREAKERS: usize = 1000;

/// A way from the high side to a busbar.
pub(super) struct Feed {
    /// The links that it is made of, the high side's first.
    pub links: Vec<usize>,
    pub name: String,
    /// Its node on the high side, and its busbar's. The limits are in the same order.
    pub ends: [usize; 2],
    pub limits: [f64; 2],
    /// Those that the file puts on it alone. `limits` may be tighter, so as to keep others too.
    pub stated: [f64; 2],
    /// With its taps as saved.
    pub chain: Chain,
    /// Their end is 0 if they multiply the ratio, and they count up as the ratio rises.
    pub taps: Option<Taps>,
    /// The parts of its chain before the taps and after them.
    halves: [Chain; 2],
}

impl Feed {
    /// Its chain with the taps at a position.
    pub fn at(&self, position: f64) -> Chain {
        let [before, after] = self.halves;
        (self.taps).map_or(self.chain, |it| {
            before.then(moved(it, position)).then(after)
        })
    }

    /// The currents into the busbar that keep each side's rating.
    pub fn discs(&self, chain: &Chain, regulation: &Regulation) -> [Disc; 2] {
        let most = regulation.supply[0] * self.limits[0];
        [
            chain.disc(most, regulation.band[1]),
            Disc::about_zero(self.limits[1]),
        ]
    }

    /// The converse: no current outside them keeps the stated ratings, at either end of the band.
    pub fn outer_discs(&self, chain: &Chain, regulation: &Regulation) -> [Disc; 2] {
        let most = regulation.supply[0] * self.stated[0];
        [
            chain.outer_disc(most, regulation.band),
            Disc::about_zero(self.stated[1]),
        ]
    }
}

/// What moving a feed's taps to a position adds to its chain.
fn moved(taps: Taps, position: f64) -> Chain {
    let factor = taps.factor(position);
    Chain::ideal(if taps.end == 0 { factor } else { factor.inv() })
}

/// The chain of the `parts` before a place among them, and that of those after it.
fn halves(parts: &[Chain], place: usize) -> [Chain; 2] {
    let joined = |parts: &[Chain]| {
        parts
            .iter()
            .copied()
            .fold(Chain::ideal(Complex::ONE), Chain::then)
    };
    [joined(&parts[..place]), joined(&parts[place..])]
}

/// The same taps as a feed has them, where they act on `side`.
fn rising(taps: Taps, side: usize) -> Taps {
    let sign = if (side == 0) == (taps.step.re > 0.0) {
        1.0
    } else {
        -1.0
    };
    let [one, other] = taps.range.map(|it| it * sign);
    Taps {
        end: side,
        range: [one.min(other), one.max(other)],
        saved: taps.saved * sign,
        step: taps.step * sign,
        divides: false,
        ..taps
    }
}

impl Scene<'_> {
    /// `zone` marks the nodes of the high side.
    pub(super) fn feeds(&self, zone: &[bool], regulation: &Regulation) -> Result<Vec<Feed>> {
        let has_travel = self.circuit.meaning.tap_travel;
        let is_near = |it: &&Link| zone[it.branch.from] || zone[it.branch.to];
        let shows_taps = self
            .circuit
            .links
            .iter()
            .filter(is_near)
            .any(Link::has_taps);
        let mut feeds = Vec::new();
        for (at, link, high) in self.feeding(zone) {
            let (branch, low) = (&link.branch, 1 - high);
            let feed = match link.equipment {
                Equipment::Winding { .. } if has_travel && high == 0 => {
                    self.three_windings(at, regulation)?
                }
                _ => Feed {
                    links: vec![at],
                    name: branch.name.clone(),
                    ends: [link.ends()[high], link.ends()[low]],
                    limits: [branch.limits[high], branch.limits[low]],
                    stated: [high, low].map(|end| link.stated_limits()[end]),
                    chain: Chain::new(branch, high),
                    taps: link.taps.map(|it| rising(it, it.end ^ high)),
                    halves: halves(
                        &[Chain::new(branch, high)],
                        link.taps.map_or(0, |it| it.end ^ high),
                    ),
                },
            };
            let is_transformer = matches!(
                link.equipment,
                Equipment::Transformer | Equipment::TapChanger
            );
            if !(is_transformer || feed.links.len() > 1)
                || !feed.chain.impedance().norm().is_normal()
            {
                let cause = "it leaves the high side, but isn't a transformer";
                return Err(self.not_regulated(&branch.name, cause));
            }
            // Where the settings say that it regulates, the file may still show that it can't.
            let regulates = match regulation.is_stated {
                true => link.has_taps() || feed.taps.is_some() || !shows_taps,
                false => link.changes_taps(high),
            };
            if has_travel && !regulates {
                let cause = "it feeds a busbar, but has no on-load tap changer";
                return Err(self.not_regulated(&branch.name, cause));
            }
            feeds.push(feed);
        }
        Ok(feeds)
    }

    /// Taps hold one voltage only, so one of the two lower windings must carry nothing.
    fn three_windings(&self, first: usize, regulation: &Regulation) -> Result<Feed> {
        let links = &self.circuit.links;
        let refuse = |cause| Err(self.not_regulated(&links[first].branch.name, cause));
        let is_idle = |at: usize| {
            let node = links[at].branch.to;
            !self.is_closed(at) || (self.is_bare(node) && self.closed_at(node).count() == 1)
        };
        let (live, idle) = match [first + 1, first + 2] {
            [live, idle] | [idle, live] if is_idle(idle) && self.is_closed(live) => (live, idle),
            _ => return refuse("its taps can't hold the busbars of both its other windings"),
        };
        let [high, low, spare] = [first, live, idle].map(|at| &links[at].branch);
        if links[idle].taps.is_some() {
            return refuse("its taps are on the idle winding");
        }
        let (taps, place) = match (links[first].taps, links[live].taps) {
            (Some(taps), _) => (Some(rising(taps, taps.acting_end())), taps.end),
            (_, Some(taps)) => (Some(rising(taps, taps.acting_end())), 2 + taps.end),
            _ => (None, 0),
        };
        if taps.is_some_and(|it| it.lacks_angle) {
            return refuse(
                "its taps at the star point have no tap_step_degree (0 will do), so pandapower never moves them",
            );
        }
        let drawn = match self.states[idle][0] {
            true => open(spare, 0).total,
            false => Complex::ZERO,
        };
        let below = Chain::new(low, 0);
        let parts = [Chain::new(high, 0), Chain::shunt(drawn), below];
        let mut feed = Feed {
            links: vec![first, live, idle],
            name: high.name.clone(),
            ends: [high.from, low.to],
            limits: [high.limits[0], low.limits[1]],
            stated: [high.limits[0], low.limits[1]],
            chain: halves(&parts, 0)[1],
            taps,
            halves: halves(&parts, place),
        };
        // The idle winding's bus follows the star point.
        let (bus, ratio) = (
            &self.circuit.nodes[spare.to].bus,
            Chain::new(spare, 0).a.norm(),
        );
        let stars = match taps.filter(|_| place >= 2) {
            Some(taps) => {
                let [before, after] = halves(&[below], place - 2);
                taps.range
                    .map(|at| before.then(moved(taps, at)).then(after))
            }
            None => [below; 2],
        };
        let is_kept = |star: Chain| {
            let drop = star.b.norm() * feed.limits[1];
            let [least, most] = regulation.band.map(|it| it * star.a.norm());
            bus.v_min <= (least - drop) / ratio && (most + drop) / ratio <= bus.v_max
        };
        if self.is_closed(idle) && !stars.into_iter().all(is_kept) {
            // Above the taps, the star point also follows the supply, less the high winding's drop.
            let (above, [lowest, highest]) = (Chain::new(high, 1), regulation.supply);
            let room = (lowest * above.a.norm() - bus.v_min * ratio)
                .min(bus.v_max * ratio - highest * above.a.norm());
            if place < 2 || room <= 0.0 {
                return refuse("the voltage of its idle winding may pass the limits of that bus");
            }
            feed.limits[0] = feed.limits[0].min(room / above.b.norm());
        }
        Ok(feed)
    }

    /// Gives each rated breaker's limit to the transformers behind it, whose currents sum to no
    /// less than its own. Returns the breakers, which then only join their ends.
    pub(super) fn high_breakers(
        &self,
        zone: &[bool],
        idle: &[Idle],
        feeds: &mut [Feed],
    ) -> Result<Vec<usize>> {
        let (circuit, links) = (self.circuit, &self.circuit.links);
        let within = |at: &usize| self.is_switch(*at) && zone[links[*at].branch.from];
        let switches: Vec<usize> = (0..links.len()).filter(within).collect();
        let mut breakers = switches.clone();
        breakers.retain(|&at| links[at].branch.is_rated());
        if breakers.len() > MOST_BREAKERS {
            let what = "rated switches on the high side";
            return Err(limits::exceeded(&circuit.file, MOST_BREAKERS, what));
        }
        let leaders = circuit.busbars(self.states, &[]);
        for &breaker in &breakers {
            let (branch, mut parts) = (&links[breaker].branch, Groups::new(zone.len()));
            for &at in switches.iter().filter(|&&at| at != breaker) {
                parts.join(links[at].branch.from, links[at].branch.to);
            }
            // In a ring of switches, any of the current may come this way.
            let is_in_ring = parts.leader(branch.from) == parts.leader(branch.to);
            let mut is_behind = |node: usize| match is_in_ring {
                true => leaders[node] != leaders[circuit.interface],
                false => parts.leader(node) != parts.leader(circuit.interface),
            };
            if (0..zone.len()).any(|node| zone[node] && self.occupied[node] && is_behind(node)) {
                let cause = "it is rated, and has a device behind it on the high side";
                return Err(self.not_regulated(&branch.name, cause));
            }
            let idle = idle
                .iter()
                .filter(|it| it.nodes.iter().any(|&node| is_behind(node)));
            let idle: f64 = idle.map(|it| it.current).sum();
            let mut behind: Vec<_> = feeds
                .iter_mut()
                .filter(|it| is_behind(it.ends[0]))
                .collect();
            let (rating, count) = (branch.limits[0].min(branch.limits[1]), behind.len() as f64);
            if idle >= rating {
                let cause = "the idle branches behind it draw more current than its limit";
                return Err(Error::new(&circuit.file, &branch.name, cause));
            }
            let sum: f64 = behind.iter().map(|it| it.limits[0]).sum();
            for feed in &mut behind {
                let share = if sum.is_finite() {
                    feed.limits[0] / sum
                } else {
                    1.0 / count
                };
                feed.limits[0] = feed.limits[0].min((rating - idle) * share);
                if count == 1.0 && !is_in_ring {
                    feed.stated[0] = feed.stated[0].min(rating + idle);
                }
            }
        }
        Ok(breakers)
    }

    /// Gives a transformer the limits of the switches that carry its current alone, from its
    /// terminal on. Returns them.
    pub(super) fn low_breakers(&self, feed: &mut Feed) -> Vec<usize> {
        let (passed, _) = self.switches_on(feed.ends[1], &feed.links);
        feed.limits[1] = feed.limits[1].min(self.least_limit(&passed));
        feed.stated[1] = feed.stated[1].min(self.least_limit(&passed));
        passed
    }
}
