//! A substation whose tap changers hold its busbars within the band.
//!
//! The tap changers undo whatever the transformers do to the voltage, so each transformer becomes
//! a branch of next to no impedance from the interface, which keeps only its ratings. Further such
//! branches in front of a busbar's transformers keep what they can't: its guards.
//! `docs/internals/substations.md` derives them, and lists what this assumes.

mod chain;
mod coupler;
mod drives;
mod feeds;
mod guards;
mod idle;
mod scene;
mod spur;
mod supply;
mod travel;

use std::collections::BTreeMap;

use super::{COUPLER_BASE_MVA, COUPLER_STAND_IN, Groups};
use crate::{Branch, Complex, Error, Result};
use chain::{Chain, Disc};
use feeds::Feed;
use guards::{Allowed, Guard, Positions};
pub(crate) use scene::Scene;
pub(crate) use travel::Travel;

/// Transformers in parallel must shift the phase alike, to within this many radians.
const PHASE_TOLERANCE: f64 = 2e-3;
/// No tap changer makes up for more of a drop across its transformer than this, per unit.
pub(super) const MOST_DROP: f64 = 0.3;

/// What is stated of a regulated substation, per unit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Regulation {
    /// The lowest and the highest voltage of the supply, and those of the busbars.
    pub supply: [f64; 2],
    pub band: [f64; 2],
    /// Whether the settings say that it regulates, whatever the file shows.
    pub is_stated: bool,
    /// The most apparent power within the limits on the exchange, if those must cover the losses.
    pub most_exchange: Option<f64>,
}

/// A branch whose limits are enough to keep some equipment's, and may ask more.
#[derive(Clone)]
pub(crate) struct StandIn {
    pub branch: Branch,
    /// Limits that it can't pass while the equipment keeps its own.
    pub outer_limits: [f64; 2],
}

/// What stands in for a regulated substation.
#[derive(Default)]
pub(crate) struct Substation {
    pub infeeds: Vec<Infeed>,
    /// The first ends at a node after the circuit's own, the second at the next, and so on.
    pub guards: Vec<StandIn>,
    /// With split busbars, each one's guards start with a head, which keeps nothing. These are the
    /// nodes that those end at, in the order of the file's transformers.
    pub heads: Vec<usize>,
    /// The names of those that keep the ends and the steps of the taps, and are no equipment's rating.
    pub tap_ranges: Vec<String>,
    /// Each busbar's taps, in the order of the heads.
    pub travels: Vec<Travel>,
    /// The least and the most P and Q, per unit, of the branches that hang on the high side and feed nothing.
    pub idle: [Complex; 2],
    /// The closed links among those, which the network leaves out.
    pub spurs: Vec<usize>,
    /// The rated switches whose limits the stand-ins keep, so that their ends are one bus.
    pub absorbed: Vec<usize>,
    /// Each rated coupler between two transformers' busbars, by its link, and what stands in for it.
    pub couplers: Vec<(usize, StandIn)>,
}

/// A transformer that feeds a regulated busbar.
pub(crate) struct Infeed {
    /// The positions of its links. The stand-in takes the place of the first.
    pub links: Vec<usize>,
    /// The branch that stands in for it, from the high side or its last guard to the busbar.
    pub stand_in: StandIn,
    /// The most P and the most Q that it loses, per unit.
    pub most_loss: Complex,
    /// The same with no current, and with any that the stated ratings allow.
    pub outer_losses: [Complex; 2],
}

impl Scene<'_> {
    pub fn substation(&self, regulation: &Regulation) -> Result<Substation> {
        let (circuit, zone) = (self.circuit, self.high_side());
        let has_travel = circuit.meaning.tap_travel;
        let mut feeds = self.feeds(&zone, regulation)?;
        if circuit.meaning.controls {
            self.check_drives(&feeds, regulation)?;
        }
        let mut substation = Substation::default();
        let mut parts = self.parts(&zone);
        let sections = self.sections(&zone, &feeds, &mut parts)?;
        if has_travel {
            let mut idle = self.idle_branches(&zone, regulation.supply[1])?;
            for (at, _, high) in self.leaving(&zone) {
                if let Some(spur) = self.spur(&zone, at, high) {
                    idle.push(self.idle_spur(&spur, regulation.supply)?);
                    substation.spurs.push(at);
                }
            }
            let drawn: Complex = idle.iter().map(|it| it.admittance.conj()).sum();
            let [low, high] = regulation.supply.map(|it| drawn * it * it);
            substation.idle = [f64::min, f64::max]
                .map(|pick| Complex::new(pick(low.re, high.re), pick(low.im, high.im)));
            substation.absorbed = self.high_breakers(&zone, &idle, &mut feeds)?;
            for &member in sections.iter().filter(|it| it.len() > 1).flatten() {
                substation
                    .absorbed
                    .extend(self.low_breakers(&mut feeds[member]));
            }
            feeds.iter_mut().for_each(|it| bound_losses(it, regulation));
        }
        let leaders = circuit.busbars(self.states, &substation.absorbed);
        let least = COUPLER_STAND_IN * circuit.base_mva / COUPLER_BASE_MVA;
        let sizes = feeds.iter().map(|it| it.chain.impedance().norm());
        let scale = least.im / sizes.fold(f64::INFINITY, f64::min);
        for feed in &feeds {
            substation
                .infeeds
                .push(self.infeed(feed, regulation, scale)?);
        }
        // Only a sole busbar's power is the exchange, and so the same at every voltage of the band.
        let is_sole =
            sections.len() == 1 && !(0..zone.len()).any(|it| zone[it] && self.occupied[it]);
        let [bottom, top] = regulation.band;
        let lifted = if is_sole { bottom.midpoint(top) } else { top };
        for members in &sections {
            let bank: Vec<&Feed> = members.iter().map(|&it| &feeds[it]).collect();
            let coupler = self.coupler(&bank, &zone, &leaders).filter(|_| has_travel);
            self.check_parallel(&bank, coupler.is_none().then_some(&leaders))?;
            if circuit.meaning.controls {
                self.check_in_step(&bank)?;
            }
            if !has_travel {
                continue;
            }
            let mut positions = Positions::new(&bank, regulation);
            if !is_sole {
                positions.allow_for_swing(self.susceptance(&mut parts, bank[0].ends[1]));
            }
            substation.travels.push(positions.travel(!is_sole));
            if let Some(step) = positions.step_past_the_band() {
                let cause = format!(
                    "a step of its taps moves the busbar by {step:.4} pu, so they can't keep a narrower band: widen interface_voltage_pu"
                );
                return Err(Error::new(&circuit.file, &bank[0].name, cause));
            }
            let (mut kept, allowed) = (positions.kept_by_stand_ins(), positions.allowed());
            // A coupler changes the stand-ins' shares.
            let shares = positions.shares().filter(|_| coupler.is_none());
            for (&member, share) in members.iter().zip(shares) {
                let it = &mut substation.infeeds[member].stand_in;
                it.outer_limits = [it.branch.shunts[0], Complex::ZERO]
                    .map(|shunt| share.norm() * allowed.radius(shunt / share));
            }
            if let Some(coupler) = coupler {
                let impedances = Vec::from_iter(bank.iter().map(|it| it.chain.impedance() * scale));
                let (own, stray) = (
                    &circuit.links[coupler.links[0]].branch,
                    positions.stray(&coupler.is_near),
                );
                if stray >= coupler.limit {
                    let cause =
                        "the current that may circulate between the transformers passes its rating";
                    return Err(self.not_regulated(&own.name, cause));
                }
                let stand_in = coupler.stand_in(own, least, &impedances, stray);
                substation.couplers.push((coupler.links[0], stand_in));
                substation.absorbed.extend(&coupler.links[1..]);
                kept.clear();
                for &member in members {
                    // A limit that never binds, so that it doesn't pass for unrated.
                    let it = &mut substation.infeeds[member].stand_in.branch;
                    (it.shunts, it.limits) =
                        ([Complex::ZERO; 2], it.limits.map(|it| it + coupler.limit));
                }
            }
            let least_lift = positions.least_lift().filter(|_| circuit.meaning.low_lift);
            let lifted = least_lift.map_or(lifted, |it| it.min(lifted));
            let (mut guards, busbar) = (positions.guards(kept, lifted), bank[0].ends[1]);
            if sections.len() > 1 {
                substation
                    .heads
                    .push(circuit.nodes.len() + substation.guards.len());
                let head = Guard {
                    name: circuit.nodes[busbar].bus.name.clone(),
                    discs: [None; 2],
                    is_rating: true,
                };
                guards.insert(0, head);
            }
            let last = self.add_guards((guards, &allowed), least / 10.0, &mut substation)?;
            for &member in members {
                substation.infeeds[member].stand_in.branch.from = last;
            }
        }
        Ok(substation)
    }

    fn infeed(&self, feed: &Feed, regulation: &Regulation, scale: f64) -> Result<Infeed> {
        let ([high, low], top) = (feed.discs(&feed.chain, regulation), regulation.band[1]);
        if high.radius.is_nan() || high.radius <= high.shunt.norm() * top {
            let cause = "its rating is too small for its impedance and its own current";
            return Err(self.not_regulated(&feed.name, cause));
        }
        // Taps may change the impedance that the busbar sees.
        let ends = feed.taps.iter().flat_map(|it| it.range);
        let chains = ends.map(|it| feed.at(it)).chain([feed.chain]);
        let most_loss = |discs: &dyn Fn(&Chain) -> [Disc; 2]| {
            let losses = chains.clone().map(|chain| {
                let [high, low] = discs(&chain);
                chain.most_loss(low.radius.min(high.reach(top)), top)
            });
            let most = losses.reduce(|a, b| Complex::new(a.re.max(b.re), a.im.max(b.im)));
            most.unwrap_or_default()
        };
        let branch = Branch {
            name: feed.name.clone(),
            from: feed.ends[0],
            to: feed.ends[1],
            impedance: feed.chain.impedance() * scale,
            tap: Complex::ONE,
            shunts: [high.shunt, Complex::ZERO],
            limits: [high.radius, low.radius],
        };
        Ok(Infeed {
            links: feed.links.clone(),
            stand_in: StandIn {
                branch,
                outer_limits: [f64::INFINITY; 2],
            },
            most_loss: most_loss(&|chain| feed.discs(chain, regulation)),
            outer_losses: [
                most_loss(&|_| [Disc::about_zero(0.0); 2]),
                most_loss(&|chain| feed.outer_discs(chain, regulation)),
            ],
        })
    }

    /// Adds a busbar's guards in a row from the interface. Returns the node that they end at.
    fn add_guards(
        &self,
        (guards, allowed): (Vec<Guard>, &Allowed),
        impedance: Complex,
        substation: &mut Substation,
    ) -> Result<usize> {
        let mut last = self.circuit.interface;
        for guard in guards {
            let [near, far] = guard
                .discs
                .map(|it| it.unwrap_or(Disc::about_zero(f64::INFINITY)));
            if !(near.radius > 0.0 && far.radius > 0.0) {
                let cause = "no current keeps it at every voltage of the supply and the band";
                return Err(self.not_regulated(&guard.name, cause));
            }
            let from = last;
            last = self.circuit.nodes.len() + substation.guards.len();
            substation
                .tap_ranges
                .extend((!guard.is_rating).then(|| guard.name.clone()));
            let branch = Branch {
                name: guard.name,
                from,
                to: last,
                impedance,
                tap: Complex::ONE,
                // The current enters the far end the other way.
                shunts: [near.shunt, -far.shunt],
                limits: [near.radius, far.radius],
            };
            substation.guards.push(StandIn {
                branch,
                outer_limits: [near, far].map(|it| allowed.radius(it.shunt)),
            });
        }
        Ok(last)
    }

    /// The feeds of each of the [`parts`](Self::parts).
    fn sections(
        &self,
        zone: &[bool],
        feeds: &[Feed],
        parts: &mut Groups,
    ) -> Result<Vec<Vec<usize>>> {
        let nodes = &self.circuit.nodes;
        if let Some(node) =
            (0..zone.len()).find(|&it| zone[it] && nodes[it].bus.shunt != Complex::ZERO)
        {
            let cause = "it has a shunt on the high side, whose voltage is unknown";
            return Err(self.not_regulated(&nodes[node].bus.name, cause));
        }
        let mut sections = BTreeMap::<usize, Vec<usize>>::new();
        for (member, feed) in feeds.iter().enumerate() {
            sections
                .entry(parts.leader(feed.ends[1]))
                .or_default()
                .push(member);
        }
        let mut sections = Vec::from_iter(sections.into_values());
        sections.sort_by_key(|members| members.iter().map(|&it| feeds[it].links[0]).min());
        Ok(sections)
    }

    /// A section's transformers must feed one busbar, in phase. Any other loop carries a current
    /// that depends on the angles across them. There are no `leaders` for two that a coupler joins.
    fn check_parallel(&self, bank: &[&Feed], leaders: Option<&[usize]>) -> Result<()> {
        let first = bank[0];
        for feed in &bank[1..] {
            let cause = if leaders.is_some_and(|it| it[first.ends[1]] != it[feed.ends[1]]) {
                "through more than one busbar coupler"
            } else if (feed.chain.a / first.chain.a).arg().abs() > PHASE_TOLERANCE {
                "but shifts the phase differently"
            } else {
                continue;
            };
            let cause = format!("it is in parallel with {}, {cause}", first.name);
            return Err(self.not_regulated(&feed.name, &cause));
        }
        Ok(())
    }
}

/// An unrated transformer's losses have no bound, so it gets a limit where they must have one.
fn bound_losses(feed: &mut Feed, regulation: &Regulation) {
    if let (Some(most), [f64::INFINITY, f64::INFINITY]) = (regulation.most_exchange, feed.limits) {
        feed.limits[1] = (most / regulation.band[0]).min(MOST_DROP / feed.chain.impedance().norm());
    }
}
