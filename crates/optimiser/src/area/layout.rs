//! Which columns a summary's limits involve. Areas with the same layout differ only in numbers, so
//! eight of them can be worked on at once.
//!
//! Facets join the leading columns. Each further one is *lone*: it has only bounds of its own, and
//! a part in links.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use summary::Digest;

use super::Unusable;
use super::table::Lists;
use crate::sparse::Pattern;

/// The most multiplications a period that factoring the links may take. The most elaborate of
/// flexgate's own summaries takes about a fifth of this.
const MOST_WORK: usize = 8_000;
const MOST_LINKS: usize = 21;
/// A shorter day is allowed as much as one of this many periods.
const FULL_DAY: usize = 96;

#[derive(Clone)]
pub struct Columns {
    pub joined: usize,
    pub width: usize,
    /// The lone columns' bounds: a column, and 1 for its most or −1 for its least.
    pub sides: Vec<(usize, f64)>,
    /// Those that hold stored energy in the last period.
    pub stored: Vec<usize>,
}

/// Links are numbered by their last period, which keeps a chain's factor banded.
pub struct Layout {
    /// Equal for equal layouts.
    pub id: Digest,
    pub periods: usize,
    pub columns: Columns,
    /// Of the links' own matrix.
    pub pattern: Pattern,
    /// For each period, the links that have a part in its joined columns.
    pub slots: Lists<u32>,
    /// Where the matrix joins each slot with itself and each later one of its period.
    pub slot_pairs: Lists<u32>,
    /// For each period, the lone columns' terms: a column and a link, in order.
    pub terms: Lists<[u32; 2]>,
    /// For each period, two terms of one column, and where the matrix joins their links.
    pub term_pairs: Lists<[u32; 3]>,
}

impl Layout {
    /// A fleet has few layouts, so its shapes share them.
    pub fn shared(
        columns: Columns,
        (periods, links): (usize, usize),
        slots: Lists<u32>,
        terms: Lists<[u32; 2]>,
    ) -> Result<Arc<Self>, Unusable> {
        static IN_USE: Mutex<BTreeMap<Digest, Weak<Layout>>> = Mutex::new(BTreeMap::new());
        let in_use = || IN_USE.lock().expect("no holder panics");
        let sizes = [
            periods,
            links,
            columns.joined,
            columns.width,
            columns.sides.len(),
            columns.stored.len(),
        ];
        let sides = columns
            .sides
            .iter()
            .map(|side| 2 * side.0 + usize::from(side.1 > 0.0));
        let counts = (0..periods).flat_map(|period| [slots[period].len(), terms[period].len()]);
        let numbers = (sizes.into_iter().chain(sides).chain(counts))
            .chain(columns.stored.iter().copied())
            .map(|number| number as u32)
            .chain(
                slots
                    .items
                    .iter()
                    .chain(terms.items.as_flattened())
                    .copied(),
            );
        let id = Digest::of(&numbers.flat_map(u32::to_le_bytes).collect::<Vec<_>>());
        if let Some(known) = in_use().get(&id).and_then(Weak::upgrade) {
            return Ok(known);
        }
        let new = Arc::new(Self::new(id, columns, (periods, links), slots, terms)?);
        let mut in_use = in_use();
        in_use.retain(|_, it| it.strong_count() > 0);
        in_use.insert(id, Arc::downgrade(&new));
        Ok(new)
    }

    fn new(
        id: Digest,
        columns: Columns,
        (periods, links): (usize, usize),
        slots: Lists<u32>,
        terms: Lists<[u32; 2]>,
    ) -> Result<Self, Unusable> {
        let of_columns = |period: usize| terms[period].chunk_by(|a, b| a[0] == b[0]);
        let (joined, allowed) = (columns.joined, periods.max(FULL_DAY));
        let work = |period: usize| {
            let count = slots[period].len();
            let of_terms = of_columns(period).map(|terms| terms.len().pow(2) / 2);
            count * joined * (count + joined) / 2 + of_terms.sum::<usize>()
        };
        let work: usize = (0..periods).map(work).sum();
        if links > MOST_LINKS * allowed || work > MOST_WORK * allowed {
            return Err(Unusable::TooManyLinks);
        }

        // Eliminating the first of some neighbours fills in the pairs among the others.
        let mut neighbours = Vec::new();
        for period in 0..periods {
            let links = &slots[period];
            neighbours.extend(links.iter().map(|&link| (links[0] as usize, link as usize)));
            for terms in of_columns(period) {
                neighbours.extend(
                    terms
                        .iter()
                        .map(|it| (terms[0][1] as usize, it[1] as usize)),
                );
            }
        }
        let pattern = Pattern::new(links, neighbours);
        if work + pattern.work() > MOST_WORK * allowed {
            return Err(Unusable::TooManyLinks);
        }
        let position = |a: u32, b: u32| pattern.position(a as usize, b as usize) as u32;
        let slot_pairs = Lists::new((0..periods).map(|period| {
            let links = &slots[period];
            pairs(links.len()).map(|(a, b)| position(links[a], links[b]))
        }));
        let term_pairs = Lists::new((0..periods).map(|period| {
            let (first, terms) = (terms.range(period).start, &terms[period]);
            let same = pairs(terms.len()).filter(|&(a, b)| terms[a][0] == terms[b][0]);
            same.map(move |(a, b)| {
                let at = position(terms[a][1], terms[b][1]);
                [(first + a) as u32, (first + b) as u32, at]
            })
        }));

        Ok(Self {
            id,
            periods,
            columns,
            pattern,
            slots,
            slot_pairs,
            terms,
            term_pairs,
        })
    }
}

/// Each index with itself and each later one.
fn pairs(count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..count).flat_map(move |a| (a..count).map(move |b| (a, b)))
}

#[test]
fn shapes_share_a_layout_if_they_differ_only_in_numbers() {
    let start = "2027-06-01T00:00:00Z".parse().unwrap();
    let [first, second, longer] = [(20.0, 37), (5.0, 37), (20.0, 38)].map(|(mw, periods)| {
        let summary = synthetic::summaries::stand_in("a", mw, start, periods, 1);
        super::Shape::new(&summary).unwrap().layout
    });
    assert!(Arc::ptr_eq(&first, &second) && longer.periods == 38);
}
