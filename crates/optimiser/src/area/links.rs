//! A summary's links. Areas whose links join the same columns share a layout, and then differ only
//! in numbers, so eight of them can be worked on at once.

use std::ops::Range;

use summary::{Digest, Summary};

use super::columns::{Columns, WIDTH};
use super::{MARGIN, Unusable};
use crate::lanes::*;
use crate::sparse::Pattern;

/// A Newton step costs the square of the links that share a period.
const MOST_LINKS: usize = 2_000;
const MOST_LINK_PAIRS: usize = 2_000_000;
const MOST_FACTOR_ENTRIES: usize = 200_000;

/// One area's links.
pub struct Links {
    pub layout: Layout,
    pub bounds: Vec<f64>,
    /// One for each of the layout's terms.
    pub coefficients: Vec<f64>,
}

/// Links are numbered by their last period, which keeps a chain's factor banded.
pub struct Layout {
    /// Equal for equal layouts.
    pub id: Digest,
    /// Two links are neighbours when they share a period.
    pub pattern: Pattern,
    pub periods: Vec<Span>,
    pub slots: Vec<Slot>,
    /// Each term's column.
    columns: Vec<u8>,
    /// Where the links' matrix joins each slot with itself and each later one of its period.
    pub pairs: Vec<u32>,
}

/// One period's part of the slots, and of the pairs.
pub struct Span {
    pub slots: Range<usize>,
    pub pairs: Range<usize>,
}

/// One link's terms in one period.
pub struct Slot {
    link: u32,
    terms: Range<u32>,
}

/// A term's period, link and column.
type Place = [u32; 3];

impl Links {
    pub fn new(summary: &Summary) -> Result<Self, Unusable> {
        let mut sorted: Vec<_> = summary.links.iter().collect();
        sorted.sort_by_cached_key(|link| {
            (link.terms.iter().map(|term| term.0).max(), link.terms.len())
        });
        let mut terms = Vec::new();
        for (index, link) in (0..).zip(&sorted) {
            let placed = |&(t, column, a): &summary::Term| ([t as u32, index, column as u32], a);
            terms.extend(link.terms.iter().map(placed));
        }
        terms.sort_by_key(|term| term.0);
        let (places, coefficients): (Vec<Place>, _) = terms
            .chunk_by(|a, b| a.0 == b.0)
            .map(|same| (same[0].0, same.iter().map(|term| term.1).sum::<f64>()))
            .unzip();
        Ok(Self {
            layout: Layout::new(summary.periods.len(), sorted.len(), &places)?,
            bounds: sorted.iter().map(|link| link.max + MARGIN).collect(),
            coefficients,
        })
    }

    /// Each link's `b − a · point`, and the sum of all terms' sizes.
    pub fn slacks(&self, point: &[Columns]) -> (Vec<f64>, f64) {
        let (mut slacks, mut sizes) = (self.bounds.clone(), 0.0);
        for period in 0..self.layout.periods.len() {
            for slot in self.layout.slots_in(period) {
                for (column, a) in self.layout.terms(slot, &self.coefficients) {
                    let term = a * point[period / LANES].0[column].0[period % LANES];
                    slacks[slot.link()] -= term;
                    sizes += term.abs();
                }
            }
        }
        (slacks, sizes)
    }
}

impl Layout {
    /// `places` are in ascending order.
    fn new(periods: usize, links: usize, places: &[Place]) -> Result<Self, Unusable> {
        let (mut slots, mut counts, mut first) = (Vec::new(), vec![0; periods], 0);
        for same in places.chunk_by(|a, b| a[..2] == b[..2]) {
            let ([period, link, _], terms) = (same[0], first..first + same.len() as u32);
            first = terms.end;
            slots.push(Slot { link, terms });
            counts[period as usize] += 1;
        }
        let (mut slots_end, mut pairs_end) = (0, 0);
        let span = |count: usize| {
            let starts = (slots_end, pairs_end);
            slots_end += count;
            pairs_end += count * (count + 1) / 2;
            Span {
                slots: starts.0..slots_end,
                pairs: starts.1..pairs_end,
            }
        };
        let spans: Vec<_> = counts.into_iter().map(span).collect();
        if links > MOST_LINKS || pairs_end > MOST_LINK_PAIRS {
            return Err(Unusable::TooManyLinks);
        }

        let by_period = || spans.iter().map(|span| &slots[span.slots.clone()]);
        // Eliminating a period's first link fills in the pairs among its others.
        let neighbours =
            by_period().flat_map(|slots| slots.iter().map(|slot| (slots[0].link(), slot.link())));
        let pattern = Pattern::new(links, neighbours);
        if pattern.entries() > MOST_FACTOR_ENTRIES {
            return Err(Unusable::TooManyLinks);
        }
        let mut pairs = Vec::with_capacity(pairs_end);
        for slots in by_period() {
            for (index, first) in slots.iter().enumerate() {
                let position = |second: &Slot| pattern.position(first.link(), second.link()) as u32;
                pairs.extend(slots[index..].iter().map(position));
            }
        }
        let numbers = [periods as u32, links as u32].into_iter();
        let numbers = numbers.chain(places.as_flattened().iter().copied());
        Ok(Self {
            id: Digest::of(&numbers.flat_map(u32::to_le_bytes).collect::<Vec<_>>()),
            columns: places.iter().map(|place| place[2] as u8).collect(),
            periods: spans,
            pattern,
            slots,
            pairs,
        })
    }

    #[inline(always)]
    pub fn slots_in(&self, period: usize) -> &[Slot] {
        &self.slots[self.periods[period].slots.clone()]
    }

    #[inline(always)]
    pub fn pairs_in(&self, period: usize) -> &[u32] {
        &self.pairs[self.periods[period].pairs.clone()]
    }

    /// A slot's columns, with their part of `coefficients`.
    #[inline(always)]
    pub fn terms<'a, T>(
        &'a self,
        slot: &Slot,
        coefficients: &'a [T],
    ) -> impl Iterator<Item = (usize, &'a T)> {
        let terms = slot.terms.start as usize..slot.terms.end as usize;
        let columns = self.columns[terms.clone()].iter();
        // The remainder spares callers a check of the bounds.
        (columns.map(|&column| usize::from(column) % WIDTH)).zip(&coefficients[terms])
    }
}

impl Slot {
    #[inline(always)]
    pub fn link(&self) -> usize {
        self.link as usize
    }
}
