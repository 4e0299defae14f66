//! A substation whose tap changers hold its busbars within the band.
//!
//! The tap changers undo whatever the transformers do to the voltage, so each transformer becomes
//! a branch of next to no impedance from the interface, which keeps only its ratings.
//! `docs/internals/substations.md` derives them, and lists what this assumes.

use super::{COUPLER_BASE_MVA, COUPLER_STAND_IN, Circuit, Equipment, Groups, Link};
use crate::{Branch, Complex, Error, Result, TwoPort};

/// Transformers in parallel must shift the phase alike, to within this many radians.
const PHASE_TOLERANCE: f64 = 2e-3;

/// The voltages between which a regulated substation works, per unit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Regulation {
    pub lowest_supply: f64,
    pub highest_busbar: f64,
}

/// A transformer that feeds a regulated busbar.
pub(crate) struct Infeed {
    /// Its position among the links.
    pub link: usize,
    /// The branch that stands in for it, from the high side's node to the busbar's.
    pub stand_in: Branch,
    /// The most P and the most Q that it loses, per unit.
    pub most_loss: Complex,
}

/// With a voltage v on the busbar and a current i into it, the high side has `a v + b i` and
/// draws `c v + d i`.
struct Chain {
    a: Complex,
    b: Complex,
    c: Complex,
    d: Complex,
}

impl Chain {
    fn new(branch: &Branch, high: usize) -> Self {
        let TwoPort { ff, ft, tf, tt } = branch.two_port();
        let [own, across, back, far] = [[ff, ft, tf, tt], [tt, tf, ft, ff]][high];
        let (a, b) = (-far / back, -back.inv());
        Self {
            a,
            b,
            c: own * a + across,
            d: own * b,
        }
    }

    /// As the busbar sees it.
    fn impedance(&self) -> Complex {
        self.b / self.a
    }

    /// A shunt y and a radius, such that `|i + y v| <= radius` keeps the high side's apparent power
    /// within `most` at any v up to `voltage`. It bounds |V||I| by (|V|²/s + s|I|²)/2.
    fn disc(&self, most: f64, voltage: f64) -> (Complex, f64) {
        if most.is_infinite() {
            return (Complex::ZERO, most);
        }
        let Self { a, b, c, d } = *self;
        let s = a.norm_sqr() * voltage * voltage / most;
        let of_current = s * d.norm_sqr() + b.norm_sqr() / s;
        let mixed = s * d.conj() * c + b.conj() * a / s;
        let of_voltage = s * c.norm_sqr() + a.norm_sqr() / s - mixed.norm_sqr() / of_current;
        let square = (2.0 * most - of_voltage * voltage * voltage) / of_current;
        (mixed / of_current, square.sqrt())
    }

    fn most_loss(&self, current: f64, voltage: f64) -> Complex {
        let idle = (self.c * self.a.conj()).norm();
        let (impedance, series) = (self.impedance(), current + idle * voltage);
        let inner = voltage + impedance.norm() * series;
        // The margin covers the magnetising branch's small share of the impedance.
        1.01 * (impedance * series * series + idle * inner * inner * Complex::new(1.0, 1.0))
    }
}

impl Circuit {
    /// The closed links that leave the interface's busbar, each with its end there.
    fn leaving<'a>(
        &'a self,
        states: &'a [[bool; 2]],
        leaders: &'a [usize],
    ) -> impl Iterator<Item = (usize, &'a Link, usize)> {
        let is_high = |node: usize| leaders[node] == leaders[self.interface];
        let links = self.links.iter().enumerate();
        links
            .filter(move |&(at, link)| {
                self.joins(link, states[at]) && is_high(link.branch.from) != is_high(link.branch.to)
            })
            .map(move |(at, link)| (at, link, usize::from(is_high(link.branch.to))))
    }

    /// Whether the file shows that on-load tap changers, and nothing else, feed the area.
    pub fn has_tap_changers(&self) -> bool {
        let states: Vec<_> = self.links.iter().map(|link| link.closed).collect();
        let leaders = self.busbars(&states);
        let mut leaving = self.leaving(&states, &leaders).peekable();
        leaving.peek().is_some()
            && leaving.all(|(_, link, high)| link.equipment == Equipment::TapChanger && high == 0)
    }

    pub(super) fn infeeds(
        &self,
        states: &[[bool; 2]],
        leaders: &[usize],
        regulation: Regulation,
    ) -> Result<Vec<Infeed>> {
        let mut chains = Vec::new();
        for (at, link, high) in self.leaving(states, leaders) {
            let chain = Chain::new(&link.branch, high);
            if link.equipment == Equipment::Other || !chain.impedance().is_normal() {
                let cause = "it leaves the high side, but isn't a transformer of two windings";
                return Err(self.not_regulated(&link.branch.name, cause));
            }
            chains.push((at, high, chain));
        }
        let sizes = chains.iter().map(|(.., chain)| chain.impedance().norm());
        let least = COUPLER_STAND_IN.im * self.base_mva / COUPLER_BASE_MVA;
        let scale = least / sizes.fold(f64::INFINITY, f64::min);
        let voltage = regulation.highest_busbar;
        let infeed = |(link, high, chain): &(usize, usize, Chain)| {
            let branch = &self.links[*link].branch;
            let (ends, low) = ([branch.from, branch.to], 1 - high);
            let most = regulation.lowest_supply * branch.limits[*high];
            let (shunt, radius) = chain.disc(most, voltage);
            if radius.is_nan() || radius <= shunt.norm() * voltage {
                let cause = "its rating is too small for its impedance and its own current";
                return Err(self.not_regulated(&branch.name, cause));
            }
            let current = branch.limits[low].min(radius + shunt.norm() * voltage);
            Ok(Infeed {
                link: *link,
                stand_in: Branch {
                    name: branch.name.clone(),
                    from: ends[*high],
                    to: ends[low],
                    impedance: chain.impedance() * scale,
                    tap: Complex::ONE,
                    shunts: [shunt, Complex::ZERO],
                    limits: [radius, branch.limits[low]],
                },
                most_loss: chain.most_loss(current, voltage),
            })
        };
        let infeeds = chains.iter().map(infeed).collect::<Result<Vec<_>>>()?;
        let turns: Vec<Complex> = chains.iter().map(|(.., chain)| chain.a).collect();
        self.check_sections(states, leaders, &infeeds, &turns)?;
        Ok(infeeds)
    }

    /// Two transformers must feed one busbar in phase, or sections that nothing else joins. Any
    /// other loop carries a current that depends on the angles across them.
    fn check_sections(
        &self,
        states: &[[bool; 2]],
        leaders: &[usize],
        infeeds: &[Infeed],
        turns: &[Complex],
    ) -> Result<()> {
        let is_high = |node: usize| leaders[node] == leaders[self.interface];
        if let Some(node) = (0..self.nodes.len())
            .find(|&node| is_high(node) && self.nodes[node].bus.shunt != Complex::ZERO)
        {
            let cause = "it has a shunt on the high side, whose voltage is unknown";
            return Err(self.not_regulated(&self.nodes[node].bus.name, cause));
        }
        let mut sections = Groups::new(self.nodes.len());
        for (link, &state) in self.links.iter().zip(states) {
            let Branch { from, to, .. } = link.branch;
            if self.joins(link, state) && !is_high(from) && !is_high(to) {
                sections.join(from, to);
            }
        }
        let mut firsts = std::collections::HashMap::new();
        for (Infeed { stand_in, .. }, turn) in infeeds.iter().zip(turns) {
            let section = sections.leader(stand_in.to);
            let (first, first_turn) = *firsts.entry(section).or_insert((stand_in, turn));
            let cause = if leaders[first.to] != leaders[stand_in.to] {
                "through more than an unrated busbar coupler"
            } else if (turn / first_turn).arg().abs() > PHASE_TOLERANCE {
                "but shifts the phase differently"
            } else {
                continue;
            };
            let cause = format!("it is in parallel with {}, {cause}", first.name);
            return Err(self.not_regulated(&stand_in.name, &cause));
        }
        Ok(())
    }

    fn not_regulated(&self, place: &str, cause: &str) -> Error {
        let advice = "With regulated_substation = false in area.toml, the taps stay as saved and \
                      the band is the high side's";
        let cause = format!("{cause}, which isn't modelled in a regulated substation. {advice}");
        Error::new(&self.file, place, cause)
    }
}
