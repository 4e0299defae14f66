//! The guards that one cycle's schedule leaves to the next cycle's solve, in whichever scheduler.
//!
//! Those of flows and needs are only a start, since each check fits them again. No check does that for a limit on
//! a transfer, or for a concession. So those are carried only to the same equipment, and a limit that binds is
//! [found afresh](super::afresh).

use std::collections::BTreeSet;

use grid::Complex;
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::check::{AIMED, Checked, NOTED};
use super::guard::{Fit, Guard, Key, Source, Subject};
use super::watch::Learnt;
use crate::outage::Point;
use crate::{Outlook, Role, Rules, Transmission};

/// A limit on a transfer binds from this share of it.
pub const BINDING: f64 = 0.98;

#[derive(Default, Serialize, Deserialize)]
pub struct Legacy {
    /// By period and island.
    pub periods: Vec<Vec<Carried>>,
    pub hindsight: Hindsight,
}

/// How the last cycle's solve ended.
#[derive(Default, Serialize, Deserialize)]
pub struct Hindsight {
    /// The names of the contingencies that it could not secure.
    pub unsecured: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Carried {
    equipment: Digest,
    /// Whether a limit on a transfer binds, or is broken.
    is_limited: bool,
    suspects: Vec<usize>,
    fits: Vec<Packed>,
}

#[derive(Serialize, Deserialize)]
struct Packed {
    key: Key,
    terms: Vec<(Source, [[f32; 2]; 2])>,
    offset: [f32; 2],
    radius: Option<f32>,
    least_share: f32,
    /// If it is conceded.
    weight: Option<f64>,
}

/// Of this form, and of all that its places and rows refer to.
fn fingerprint(grid: &Transmission, rules: &Rules) -> Digest {
    let branches = Vec::from_iter(grid.branches.iter().map(|it| (it.row, it.buses)));
    let contingencies = rules.contingencies.iter();
    let contingencies =
        Vec::from_iter(contingencies.map(|it| (&it.branches, &it.generators, &it.dc_lines)));
    let counts = [grid.case().generators.len(), grid.case().dc_lines.len()];
    Digest::of(&to_bytes(&("guards 3", branches, contingencies, counts)))
}

/// Of the whole case, the responses, and what is out, idle or starting in a period.
pub fn equipment(grid: &Transmission, rules: &Rules, outlook: &Outlook) -> Digest {
    let out = [
        &outlook.branches_out,
        &outlook.generators_out,
        &outlook.dc_lines_out,
    ];
    let is_idle = |row: &usize| {
        matches!(
            Role::of(grid.case(), *row, outlook),
            Role::Idle | Role::Starting
        )
    };
    let idle = Vec::from_iter((0..grid.case().generators.len()).filter(is_idle));
    Digest::of(&to_bytes(&(
        grid.digest(),
        &rules.responses,
        out.map(BTreeSet::from_iter),
        idle,
    )))
}

/// What a cycle that learnt nothing leaves to the next.
pub fn passed_on(grid: &Transmission, rules: &Rules) -> Vec<u8> {
    let Some((bytes, later)) = &rules.carried else {
        return Vec::new();
    };
    let mut legacy = decode(grid, rules, bytes);
    let past = legacy.periods.len().saturating_sub(1).min(*later);
    legacy.periods.drain(..past);
    encode(grid, rules, &legacy)
}

impl Legacy {
    pub fn is_limited(&self) -> bool {
        self.periods.iter().flatten().any(|it| it.is_limited)
    }

    /// Returns whether it had any.
    pub fn forget_transfers(&mut self) -> bool {
        let is_transfer = |it: &mut Packed| matches!(it.key.1, Subject::Transfer(_));
        let islands = self.periods.iter_mut().flatten();
        islands
            .map(|it| it.fits.extract_if(.., is_transfer).count())
            .sum::<usize>()
            > 0
    }
}

fn to_bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("numbers always encode")
}

pub fn encode(grid: &Transmission, rules: &Rules, legacy: &Legacy) -> Vec<u8> {
    to_bytes(&(fingerprint(grid, rules), legacy))
}

/// It is empty if the grid or the list has changed.
pub fn decode(grid: &Transmission, rules: &Rules, bytes: &[u8]) -> Legacy {
    match postcard::take_from_bytes::<Digest>(bytes) {
        Ok((digest, rest)) if digest == fingerprint(grid, rules) => {
            postcard::from_bytes(rest).unwrap_or_default()
        }
        _ => Legacy::default(),
    }
}

/// The names of the contingencies that the last cycle left unsecured.
pub fn unsecured_before(grid: &Transmission, rules: &Rules) -> BTreeSet<String> {
    let legacy = rules.carried.as_ref().map(|it| decode(grid, rules, &it.0));
    legacy.unwrap_or_default().hindsight.unsecured
}

/// What the rules carry, with no concession for the first period, and as if these contingencies had been secured.
pub fn reopened(
    grid: &Transmission,
    rules: &Rules,
    contingencies: impl Iterator<Item = usize>,
) -> Option<(Vec<u8>, usize)> {
    let (bytes, later) = rules.carried.as_ref()?;
    let mut legacy = decode(grid, rules, bytes);
    let first = (*later).min(legacy.periods.len().saturating_sub(1));
    let islands = legacy.periods.get_mut(first).into_iter().flatten();
    islands
        .flat_map(|it| &mut it.fits)
        .for_each(|it| it.weight = None);
    for contingency in contingencies {
        (legacy.hindsight.unsecured).remove(&rules.contingencies[contingency].name);
    }
    Some((encode(grid, rules, &legacy), *later))
}

/// For when they turned out to be no help.
pub fn forget_concessions(grid: &Transmission, rules: &Rules, bytes: &mut Vec<u8>) {
    let mut legacy = decode(grid, rules, bytes);
    for fit in legacy
        .periods
        .iter_mut()
        .flatten()
        .flat_map(|it| &mut it.fits)
    {
        fit.weight = None;
    }
    *bytes = encode(grid, rules, &legacy);
}

impl Carried {
    /// Guards that are far from binding are dropped, so that they don't gather from cycle to cycle.
    pub fn new(
        learnt: &Learnt,
        point: &Point,
        checked: &Checked,
        equipment: Digest,
        keeps_concessions: bool,
    ) -> Self {
        let is_lost = |it: &Guard| {
            it.share(point) > 1.0
                || checked
                    .responses
                    .iter()
                    .any(|short| short.contingency == it.key.0)
        };
        let single = |it: Complex| [it.re as f32, it.im as f32];
        // A margin can make a guard bind when its flow is far from the rating.
        let is_near = |it: &Guard| {
            let within = it.within(&learnt.margins, point);
            it.share(point).max(within.share(point)) > NOTED
        };
        let matters = |it: &&Guard| match it.key.1 {
            Subject::Transfer(_) => is_near(it),
            _ if !learnt.suspects.contains(&it.key.0) => false,
            Subject::Flow(..) => is_near(it),
            subject => matches!(subject, Subject::Need(_)),
        };
        let deferred = learnt.deferred.iter().flat_map(|it| it.values());
        let fits = learnt
            .fitted
            .values()
            .chain(deferred)
            .filter(matters)
            .map(|it| Packed {
                key: it.key,
                terms: it
                    .fit
                    .terms
                    .iter()
                    .map(|it| (it.0, it.1.map(single)))
                    .collect(),
                offset: single(it.fit.offset),
                radius: it.radius.map(|it| it as f32),
                least_share: it.least_share as f32,
                weight: (keeps_concessions && it.is_conceded() && is_lost(it)).then_some(it.weight),
            });
        Self {
            equipment,
            is_limited: learnt
                .fitted
                .values()
                .any(|it| matches!(it.key.1, Subject::Transfer(_)) && it.share(point) > BINDING),
            suspects: learnt.suspects.iter().copied().collect(),
            fits: fits.collect(),
        }
    }

    pub fn teach(&self, learnt: &mut Learnt, point: &Point, equipment: Digest) {
        let is_same = self.equipment == equipment;
        let grid = point.grid;
        let is_studied = |it: &usize| point.topology.studied.binary_search(it).is_ok();
        let exists = |source: Source| match source {
            Source::End(place, end) => {
                end < 2 && point.topology.is_closed.get(place) == Some(&true)
            }
            Source::Generator(row) => point.units.get(row).is_some_and(Option::is_some),
            Source::DcLine(row) => row < grid.case().dc_lines.len(),
            Source::Reserve => false,
        };
        let double = |[re, im]: [f32; 2]| Complex::new(re.into(), im.into());
        learnt
            .suspects
            .extend(self.suspects.iter().filter(|it| is_studied(it)));
        for Packed {
            key,
            terms,
            offset,
            radius,
            least_share,
            weight,
        } in &self.fits
        {
            let radius = match key.1 {
                Subject::Flow(place, end) if exists(Source::End(place, end)) => {
                    Some(AIMED * grid.rating_after_trips(place))
                }
                Subject::Transfer(_) if is_same => radius.map(f64::from),
                Subject::Need(_) => None,
                _ => continue,
            };
            let fit = Fit {
                terms: terms.iter().map(|it| (it.0, it.1.map(double))).collect(),
                offset: double(*offset),
            };
            let is_whole = is_studied(&key.0) && terms.iter().all(|it| exists(it.0));
            if is_whole && radius.is_none_or(f64::is_finite) && fit.at(point).is_finite() {
                let mut guard = Guard::new(*key, fit, radius);
                if is_same {
                    guard.least_share = f64::from(*least_share);
                }
                guard.weight = weight
                    .filter(|it| is_same && *it > 0.0)
                    .unwrap_or(1.0)
                    .min(guard.weight);
                learnt.fitted.insert(*key, guard);
            }
        }
        learnt.post_guards(point);
    }
}

/// Cheap power crosses two lines of 100 MVA, to an area that may draw 40 MW more than it is told.
#[test]
fn a_guard_that_binds_only_by_its_margin_is_carried() {
    use crate::{Area, Contingency, Haste, Leads, Offer, optimise_from};

    let case = "mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 400 1 1.1 0.9; 2 2 150 0 0 0 1 1 0 400 1 1.1 0.9];
        mpc.gen = [1 0 0 900 -900 1 100 1 2000 0; 2 0 0 900 -900 1 100 1 300 0];
        mpc.branch = [1 2 0.001 0.02 0 100 0 0 0 0 1; 1 2 0.001 0.02 0 100 0 0 0 0 1];
        mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 60 0];";
    let case = grid::matpower::Case::parse("case", case.as_bytes()).unwrap();
    let grid = Transmission::new("case", case).unwrap();
    let rules = Rules {
        contingencies: vec![Contingency {
            branches: vec![0],
            ..Contingency::default()
        }],
        ..Rules::default()
    };
    let area = Area {
        bus: grid.bus(2).unwrap(),
        supply_pu: None,
        offer: Offer::Fixed(&[vec![0.0; 2]]),
        miss: summary::Miss {
            p_mw: [40.0; 2],
            ..Default::default()
        },
    };
    let (leads, outlooks) = (Leads::default(), [Outlook::intact(1.0)]);
    let outcome = optimise_from(&leads, &grid, &rules, &outlooks, &[area], 1, &|| {
        Haste::None
    });
    assert!(outcome.periods[0].generation[0].re < NOTED * 100.0);
    let carried = &decode(&grid, &rules, &outcome.security.carried).periods[0][0];
    let mut subjects = carried.fits.iter().map(|it| it.key.1);
    assert!(subjects.any(|it| matches!(it, Subject::Flow(..))));
}
