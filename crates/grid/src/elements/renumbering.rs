//! Finds the buses that a new file gives other numbers.
//!
//! A name of its own decides where a bus went. Any other bus keeps its number if it still has all its
//! branches. If one that hasn't turns up under another number, the file was renumbered, and no number is
//! trusted: each bus is then looked for by the branches round it, and from its neighbours.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use super::{Elements, Identity, Reference, is_counted, site};
use crate::error::quoted;

/// How many branches away the surroundings that tell buses apart reach.
const REACH: usize = 4;

/// A station may number this many busbars in a row.
const MOST_BUSBARS: usize = 6;

/// A branch with less impedance than this, in pu of 100 MVA, may be a coupler.
const COUPLER: f32 = 1e-3;

/// Voltages within this ratio are one level, as 380 and 400 kV are.
const NEXT_LEVEL: f64 = 1.2;

/// Ratings were scaled alike if their factors differ by less than this share.
const SAME_FACTOR: f32 = 1e-3;

/// The same for ratings that were rounded afterwards.
const ROUNDED_FACTOR: f32 = 0.02;

/// One file's buses.
#[derive(Clone)]
pub(crate) struct Buses {
    all: Vec<Bus>,
    places: HashMap<u64, usize>,
}

#[derive(Clone)]
struct Bus {
    number: u64,
    name: String,
    /// A hash of its own figures.
    figures: u64,
    /// Any new file may change it, so it only decides between busbars, or twins that were rated anew.
    load: f64,
    /// Its voltage level, or 0 if that is unknown.
    kilovolts: f64,
    ways: Vec<Way>,
}

/// A branch, seen from one end.
#[derive(Clone)]
struct Way {
    to: usize,
    /// Hashes of all its figures, and of its impedance alone.
    figures: [u64; 2],
    rating: Option<f32>,
    is_coupler: bool,
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

fn hash_figures(figures: &[f32]) -> u64 {
    hash(Vec::from_iter(
        figures.iter().map(|it| (it + 0.0).to_bits()),
    ))
}

/// The place of each mark that only one has.
fn unique(marks: impl Iterator<Item = (usize, u64)>) -> BTreeMap<u64, usize> {
    let mut places = BTreeMap::new();
    for (at, mark) in marks {
        let place = places.entry(mark).or_insert(Some(at));
        *place = place.filter(|it| *it == at);
    }
    (places.into_iter())
        .filter_map(|(mark, at)| Some((mark, at?)))
        .collect()
}

/// The places in two files that share such a mark.
fn pairs([then, now]: [BTreeMap<u64, usize>; 2]) -> Vec<(usize, usize)> {
    (then.into_iter())
        .filter_map(|(mark, at)| Some((at, *now.get(&mark)?)))
        .collect()
}

impl Buses {
    /// Takes each one's number, name, own figures, load and voltage level, and what turns the branches'
    /// impedances into pu of 100 MVA.
    pub fn new<'a>(
        buses: impl Iterator<Item = (u64, Option<&'a String>, Vec<f64>, [f64; 2])>,
        branches: &Elements,
        to_pu: f64,
    ) -> Self {
        let mut all = Vec::from_iter(buses.map(|(number, name, figures, [load, kilovolts])| Bus {
            kilovolts,
            load,
            number,
            name: name.map_or("", |it| it.trim()).to_owned(),
            figures: hash_figures(&Vec::from_iter(figures.iter().map(|&it| it as f32))),
            ways: Vec::new(),
        }));
        let places = HashMap::from_iter(all.iter().map(|it| it.number).zip(0..));
        for branch in &branches.all {
            // A winding has one bus, since its star point has no number.
            let ends = [branch.buses.first(), branch.buses.last()].map(|it| places.get(it?));
            let figures = [&branch.figures[..], &branch.figures[..2]].map(hash_figures);
            let is_coupler = branch.figures[0].hypot(branch.figures[1]) * (to_pu as f32) < COUPLER
                && !branch.table().starts_with("trafo");
            if let [Some(&from), Some(&to)] = ends {
                for [from, to] in [[from, to], [to, from]] {
                    let bus: &mut Bus = &mut all[from];
                    bus.ways.push(Way {
                        to,
                        figures,
                        rating: branch.rating,
                        is_coupler,
                    });
                }
            }
        }
        Self { all, places }
    }

    pub fn has(&self, number: u64) -> bool {
        self.places.contains_key(&number)
    }

    fn names(&self) -> BTreeMap<u64, usize> {
        let named = self
            .all
            .iter()
            .enumerate()
            .filter(|it| !it.1.name.is_empty());
        unique(named.map(|(at, it)| (at, hash(&it.name))))
    }

    /// For each bus, whether its name only counts along with its number. `Bus 3` does, and a long run of `N103`,
    /// `N104` and so on. `Mill BB1` beside `Mill BB2` doesn't.
    fn counted_names(&self) -> Vec<bool> {
        let offset = |bus: &Bus| {
            let mut numbers = bus.name.rsplit(|it: char| !it.is_ascii_digit());
            let last = numbers.find_map(|it| it.parse::<u64>().ok())?;
            Some(last.wrapping_sub(bus.number))
        };
        let mut runs = HashMap::<_, usize>::new();
        for it in self.all.iter().filter_map(offset) {
            *runs.entry(it).or_default() += 1;
        }
        let counts_along = |bus: &Bus| {
            let Some(own) = offset(bus) else {
                return false;
            };
            let may_be_busbar = own.wrapping_add(bus.number) <= MOST_BUSBARS as u64;
            let is_long = runs[&own] > MOST_BUSBARS || runs[&own] + 1 >= self.all.len().max(4);
            let words = bus.name.split(|it: char| !it.is_alphabetic());
            let has_station = words.filter(|it| !it.is_empty()).count() > 1;
            let beside = [bus.number.wrapping_sub(1), bus.number.wrapping_add(1)];
            let mut beside = beside.iter().filter_map(|it| self.places.get(it));
            if is_counted(&bus.name, bus.number) {
                is_long || !(may_be_busbar && has_station && bus.number <= 1 + MOST_BUSBARS as u64)
            } else {
                (is_long || !(may_be_busbar || has_station))
                    && beside.any(|&it| offset(&self.all[it]) == Some(own))
            }
        };
        self.all.iter().map(counts_along).collect()
    }

    /// Ways to mark each bus by its surroundings, the most telling first.
    fn marks(&self) -> Vec<Vec<u64>> {
        let round = |bus: &Bus, mark: &dyn Fn(&Way) -> u64| {
            bus.ways.iter().map(mark).fold(0, u64::wrapping_add)
        };
        let mut marks = vec![
            Vec::from_iter(self.all.iter().map(|it| round(it, &|way| way.figures[1]))),
            Vec::from_iter(
                self.all
                    .iter()
                    .map(|it| hash((it.figures, round(it, &|way| way.figures[0])))),
            ),
        ];
        for reach in 1..REACH {
            let last = &marks[reach];
            let wider =
                |(bus, own)| hash((own, round(bus, &|way| hash((way.figures, last[way.to])))));
            marks.push(self.all.iter().zip(last).map(wider).collect());
        }
        marks.reverse();
        // An export may split every station into its busbars.
        let of_line = |way: &Way| way.figures[1] * u64::from(!way.is_coupler);
        marks.push(self.all.iter().map(|it| round(it, &of_line)).collect());
        marks
    }

    /// Whether most branches' figures are nowhere in a `later` file, as with another season's ratings.
    fn is_rerated_in(&self, later: &Self) -> bool {
        let [then, now] = [self, later].map(|it| {
            it.all
                .iter()
                .flat_map(|it| &it.ways)
                .map(|it| it.figures[0])
        });
        let now = HashSet::<_>::from_iter(now);
        2 * then.clone().filter(|it| now.contains(it)).count() < then.count()
    }

    /// By impedance, the branches' ratings in rising order.
    fn ratings(&self) -> HashMap<u64, Vec<f32>> {
        let mut ratings = HashMap::<_, Vec<_>>::new();
        for way in self.all.iter().flat_map(|it| &it.ways) {
            ratings
                .entry(way.figures[1])
                .or_default()
                .extend(way.rating);
        }
        (ratings.values_mut()).for_each(|it| it.sort_by(f32::total_cmp));
        ratings
    }

    /// Two files that differ by a season's ratings. Branches of one impedance can still be told apart by the
    /// order of their ratings, if those have kept their proportions.
    fn ranked(files: [&Self; 2]) -> [Self; 2] {
        let ratings = files.map(Self::ratings);
        let has_kept_proportions = |(impedance, then): (&u64, &Vec<f32>)| {
            let now = ratings[1]
                .get(impedance)
                .filter(|it| it.len() == then.len())?;
            let factor = now.last()? / then.last()?;
            let is_alike = |(a, b): (&f32, &f32)| (b / (a * factor) - 1.0).abs() < ROUNDED_FACTOR;
            let ties = |all: &[f32]| Vec::from_iter(all.windows(2).map(|it| it[0] == it[1]));
            (then.iter().zip(now).all(is_alike) && ties(then) == ties(now)).then_some(*impedance)
        };
        let kept = HashSet::<_>::from_iter(ratings[0].iter().filter_map(has_kept_proportions));
        [0, 1].map(|side| {
            let mut file = files[side].clone();
            for way in file.all.iter_mut().flat_map(|it| &mut it.ways) {
                let (impedance, all) = (way.figures[1], &ratings[side][&way.figures[1]]);
                let rank = way.rating.filter(|_| kept.contains(&impedance));
                way.figures[0] = hash((
                    impedance,
                    rank.map(|own| all.partition_point(|it| *it < own)),
                ));
            }
            file
        })
    }

    /// Each branch of a bus, by the number at its other end, and its figures or just its impedance.
    fn branches(&self, bus: &Bus, is_rerated: bool) -> Vec<(u64, u64)> {
        let mark = |it: &Way| (self.all[it.to].number, it.figures[usize::from(is_rerated)]);
        let mut all = Vec::from_iter(bus.ways.iter().map(mark));
        all.sort_unstable();
        all
    }
}

/// Which bus of one file is which of the next, by their places.
#[derive(Clone)]
struct Matching<'a> {
    then: &'a Buses,
    now: &'a Buses,
    went: Vec<Option<usize>>,
    is_taken: Vec<bool>,
}

impl Matching<'_> {
    fn join(&mut self, (old, new): (usize, usize)) -> bool {
        let are_free = self.went[old].is_none() && !self.is_taken[new];
        if are_free {
            (self.went[old], self.is_taken[new]) = (Some(new), true);
        }
        are_free
    }

    /// The new bus with an old one's number.
    fn heir(&self, old: usize) -> Option<usize> {
        self.now.places.get(&self.then.all[old].number).copied()
    }

    fn has_moves(&self) -> bool {
        (0..self.went.len()).any(|old| match self.went[old] {
            Some(new) => Some(new) != self.heir(old) && !self.has_traded_branches(old),
            None => self.is_at_another_level(old),
        })
    }

    fn is_at_another_level(&self, old: usize) -> bool {
        let then = self.then.all[old].kilovolts;
        let now = self.heir(old).map_or(0.0, |it| self.now.all[it].kilovolts);
        then.min(now) > 0.0 && then.max(now) > NEXT_LEVEL * then.min(now)
    }

    /// Whether a bus seems to have moved only since its branches went to the next busbar, as its load shows.
    fn has_traded_branches(&self, old: usize) -> bool {
        let (Some(heir), Some(went)) = (self.heir(old), self.went[old]) else {
            return false;
        };
        let (bus, stayed, moved) = (
            &self.then.all[old],
            &self.now.all[heir],
            &self.now.all[went],
        );
        bus.name == stayed.name
            && (stayed.load - bus.load).abs() < (moved.load - bus.load).abs()
            && stayed.ways.iter().any(|it| it.to == went && it.is_coupler)
    }

    /// Matches the buses that are just as they were. Gives those that have only gained branches, with their heirs.
    fn keep_whole_buses(&mut self) -> BTreeMap<usize, usize> {
        let mut grown = BTreeMap::new();
        for (old, bus) in self.then.all.iter().enumerate() {
            let Some(new) = self
                .heir(old)
                .filter(|&it| self.now.all[it].figures == bus.figures)
            else {
                continue;
            };
            let (had, has) = (
                self.then.branches(bus, false),
                self.now.branches(&self.now.all[new], false),
            );
            if had == has {
                self.join((old, new));
            } else if had.iter().all(|it| has.binary_search(it).is_ok()) {
                grown.insert(old, new);
            }
        }
        grown
    }

    /// Those that have `grown` keep their numbers, unless another is found there.
    fn find_the_rest(&mut self, grown: BTreeMap<usize, usize>) {
        if !self.went.contains(&None) {
            return;
        }
        for (then, now) in self.then.marks().into_iter().zip(self.now.marks()) {
            let found = pairs(
                [then, now].map(|it| unique(it.into_iter().enumerate().filter(|it| it.1 != 0))),
            );
            for pair in found.into_iter().filter(|it| !grown.contains_key(&it.0)) {
                self.join(pair);
            }
        }
        for pair in grown {
            self.join(pair);
        }
        // A bus that only gave some branches to a new busbar has stayed.
        self.follow_branches(false);
        self.follow_branches(true);
    }

    /// Goes on from the buses that are matched, along each branch that is like no other there.
    fn follow_branches(&mut self, may_move: bool) {
        let mut waiting =
            VecDeque::from_iter((0..self.went.len()).filter_map(|it| Some((it, self.went[it]?))));
        while let Some((old, new)) = waiting.pop_front() {
            for kind in 0..2 {
                let mark = |it: &Way| (it.to, it.figures[kind]);
                let then = self.then.all[old]
                    .ways
                    .iter()
                    .filter(|it| self.went[it.to].is_none());
                let now = self.now.all[new]
                    .ways
                    .iter()
                    .filter(|it| !self.is_taken[it.to]);
                for pair in pairs([unique(then.map(mark)), unique(now.map(mark))]) {
                    if (may_move || self.heir(pair.0) == Some(pair.1)) && self.join(pair) {
                        waiting.push_back(pair);
                    }
                }
            }
        }
    }

    /// For a bus that wasn't found: whether its number is another's now, or is beside none of its neighbours.
    fn has_lost_its_number(&self, old: usize) -> bool {
        let Some(new) = self.heir(old) else {
            return false;
        };
        let neighbours = Vec::from_iter(
            self.then.all[old]
                .ways
                .iter()
                .filter_map(|it| self.went[it.to]),
        );
        let is_beside = self.now.all[new]
            .ways
            .iter()
            .any(|it| neighbours.contains(&it.to));
        self.is_taken[new] || self.is_at_another_level(old) || !(is_beside || neighbours.is_empty())
    }

    /// Whether these buses seem to have moved only because a branch took another's old rating. They keep all else
    /// under their numbers, so a move needs a new rating too. Either a load or the ratings must show that they stayed.
    fn are_only_rerated(&self, moved: &[usize]) -> bool {
        let (then, now) = (self.then, self.now);
        let like_heir = |&old: &usize| {
            self.heir(old).filter(|&new| {
                let (bus, heir) = (&then.all[old], &now.all[new]);
                (&bus.name, bus.figures) == (&heir.name, heir.figures)
                    && then.branches(bus, true) == now.branches(heir, true)
            })
        };
        let Some(heirs) = moved.iter().map(like_heir).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let figures = |file: &Buses, places: &[usize]| {
            let ways = places.iter().flat_map(|&it| &file.all[it].ways);
            ways.map(|it| it.figures[0]).fold(0, u64::wrapping_add)
        };
        // Only a load that is exactly as it was, and is no other's, says where its bus is.
        let loaded = |(&old, &heir): (&usize, &usize)| {
            let (load, mut places) = (then.all[old].load, heirs.iter());
            let first = places.find(|&&it| now.all[it].load == load)?;
            let is_sole = !places.any(|&it| now.all[it].load == load);
            is_sole.then_some(*first == heir)
        };
        let have_stayed = Vec::from_iter(moved.iter().zip(&heirs).filter_map(loaded));
        figures(then, moved) != figures(now, &heirs)
            && (moved.iter().filter_map(|&it| self.went[it])).all(|it| heirs.contains(&it))
            && !have_stayed.contains(&false)
            && (!have_stayed.is_empty() || self.are_scaled_alike(moved, &heirs))
    }

    /// Whether all ratings that have changed between these buses and their heirs did so by one factor, as with the season.
    fn are_scaled_alike(&self, moved: &[usize], heirs: &[usize]) -> bool {
        let ratings = |file: &Buses, at: usize| {
            let mark = |it: &Way| {
                (
                    file.all[it.to].number,
                    it.figures[1],
                    it.rating.unwrap_or(0.0),
                )
            };
            let mut ways = Vec::from_iter(file.all[at].ways.iter().map(mark));
            ways.sort_by(|a, b| (a.0, a.1).cmp(&(b.0, b.1)).then(a.2.total_cmp(&b.2)));
            ways.into_iter().map(|it| it.2)
        };
        let pairs = (moved.iter().zip(heirs))
            .flat_map(|(&old, &new)| ratings(self.then, old).zip(ratings(self.now, new)));
        let factors = Vec::from_iter(pairs.filter(|it| it.0 != it.1).map(|it| it.1 / it.0));
        factors.len() > 1
            && factors
                .iter()
                .all(|it| (it / factors[0] - 1.0).abs() < SAME_FACTOR)
    }
}

/// The buses that have lost their numbers, by those. Each has its name, and its new number if that is known.
#[derive(Debug, Default)]
pub struct Renumbering(HashMap<u64, (String, Option<u64>)>);

impl Renumbering {
    pub(crate) fn between(then: &Buses, now: &Buses) -> Self {
        let ranked = then.is_rerated_in(now).then(|| Buses::ranked([then, now]));
        let [then, now] = ranked.as_ref().map_or([then, now], |it| it.each_ref());
        let mut matching = Matching {
            then,
            now,
            went: vec![None; then.all.len()],
            is_taken: vec![false; now.all.len()],
        };
        let is_counted = then.counted_names();
        for (old, new) in pairs([then, now].map(Buses::names)) {
            if matching.heir(old) != Some(new) || !is_counted[old] {
                matching.join((old, new));
            }
        }
        let mut trusting = matching.clone();
        let grown = trusting.keep_whole_buses();
        trusting.find_the_rest(grown);
        if !trusting.has_moves() {
            return Self::default();
        }
        matching.find_the_rest(BTreeMap::new());
        let has_moved = |&old: &usize| match matching.went[old] {
            None => matching.has_lost_its_number(old),
            went => went != matching.heir(old),
        };
        let moved = Vec::from_iter((0..then.all.len()).filter(has_moved));
        if matching.are_only_rerated(&moved) {
            return Self::default();
        }
        let moved = moved.into_iter().map(|old| {
            let (bus, went) = (&then.all[old], matching.went[old]);
            (
                bus.number,
                (bus.name.clone(), went.map(|it| now.all[it].number)),
            )
        });
        Self(moved.collect())
    }

    /// The number that a bus has now, if that is known.
    pub fn number(&self, earlier: u64) -> Option<u64> {
        self.0.get(&earlier).map_or(Some(earlier), |it| it.1)
    }

    /// Refuses a number that is another bus's now. The cause follows "is at".
    pub fn check(&self, number: u64) -> Result<(), String> {
        let Some((name, now)) = self.0.get(&number) else {
            return Ok(());
        };
        let now = now.map_or("another bus".to_owned(), |it| format!("bus {it}"));
        Err(match &**name {
            "" => format!("bus {number}, which by its branches is now {now}"),
            _ => format!(
                "bus {number}, which was {}, and that is now {now}",
                quoted(name)
            ),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Refuses unless a reference means in the new `elements` what it `meant` in the earlier file.
    pub fn check_reference(
        &self,
        reference: &Reference,
        meant: &Identity,
        elements: &Elements,
    ) -> Result<(), String> {
        self.check_site(reference, meant, (elements, elements.row(reference)?))?;
        let moved = self.apply(meant);
        (elements.check(reference, moved.as_ref().unwrap_or(meant))).map(drop)
    }

    /// Refuses a reference that finds its element's old bus numbers in `row`, though they are other buses' now.
    fn check_site(
        &self,
        reference: &Reference,
        meant: &Identity,
        (elements, row): (&Elements, usize),
    ) -> Result<(), String> {
        let buses = &meant.element.buses;
        if elements.all[row - 1].buses != *buses
            || self
                .apply(meant)
                .is_some_and(|it| it.element.buses == *buses)
        {
            return Ok(());
        }
        let (noun, text) = (elements.noun, reference.to_string());
        buses
            .iter()
            .try_for_each(|&it| self.check(it))
            .map_err(|cause| {
                format!(
                    "{noun} {} was {}, at {cause}: say again which {noun} is meant",
                    text.escape_debug(),
                    site(buses)
                )
            })
    }

    /// Moves an element of the earlier file to the numbers that its buses have now, or to none.
    pub(crate) fn follow(&self, meant: &mut Identity) {
        match self.apply(meant) {
            Some(moved) => *meant = moved,
            None => meant.element.buses.clear(),
        }
    }

    /// An element of the earlier file, at the numbers that its buses have now.
    pub fn apply(&self, meant: &Identity) -> Option<Identity> {
        let mut moved = meant.clone();
        for bus in &mut moved.element.buses {
            *bus = self.number(*bus)?;
        }
        moved.element.buses.sort_unstable();
        Some(moved)
    }
}
