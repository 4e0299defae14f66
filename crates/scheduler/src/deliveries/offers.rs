//! Which of this scheduler's documents the registry can take next. It does no I/O.
//!
//! Each file's are judged in the order of their revisions, since a case may fit only after a list has
//! changed. Only the highest that fit are sent, or a busy feed would outrun the registry.

use std::collections::BTreeMap;

use documents::{Document, Id, Snapshot, accept};

use super::undated;
use crate::Inputs;
use crate::inputs::{InputReader, MOST_NEW_BYTES, PROFILES};

/// By file, in rising revision.
#[derive(Clone, Default)]
pub struct Offers(BTreeMap<String, Vec<Document>>);

/// One delivery to the registry.
pub struct Round {
    /// One of each file at most. With none, all that are left are refused.
    pub taken: Vec<Document>,
    /// Those that fitted, and that a taken one replaces.
    pub replaced: Vec<Id>,
    /// What would be in force afterwards.
    pub set: Snapshot<Inputs>,
    /// Why each that was tried doesn't fit.
    pub refused: BTreeMap<Id, String>,
}

impl Round {
    fn takes(&self, file: &str) -> bool {
        self.taken.iter().any(|it| it.id.name.file == file)
    }

    /// A forecast's dropped rows come from the registry's history, so one with more rows must get there.
    fn may_give_way_to(&self, next: &Self) -> bool {
        let bytes = self
            .taken
            .iter()
            .chain(&next.taken)
            .map(|it| it.bytes.len());
        let sets = self.set.in_force().zip(next.set.in_force());
        let keeps_rows = sets.is_some_and(|(own, next)| next.1.has_rows_of(own.1));
        !next.taken.is_empty()
            && bytes.sum::<usize>() <= MOST_NEW_BYTES
            && (keeps_rows || !self.takes(PROFILES))
    }
}

impl FromIterator<Document> for Offers {
    fn from_iter<T: IntoIterator<Item = Document>>(documents: T) -> Self {
        let mut offers = BTreeMap::<_, Vec<_>>::new();
        for document in documents {
            let queue = offers.entry(document.id.name.file.clone()).or_default();
            queue.push(document);
        }
        (offers.values_mut()).for_each(|it| it.sort_by_key(|it| it.id.name.revision));
        Self(offers)
    }
}

impl Offers {
    pub fn documents(&self) -> impl Iterator<Item = &Document> {
        self.0.values().flatten()
    }

    /// As many steps as one delivery can stand for.
    pub fn next_round(mut self, reader: &InputReader, base: &Snapshot<Inputs>) -> Round {
        let mut round = self.step(reader, base);
        loop {
            self.pass(&round.taken);
            let next = (!round.taken.is_empty()).then(|| self.step(reader, &round.set));
            let Some(mut next) = next.filter(|it| round.may_give_way_to(it)) else {
                return round;
            };
            for document in round.taken {
                match next.takes(&document.id.name.file) {
                    true => round.replaced.push(document.id),
                    false => next.taken.push(document),
                }
            }
            round.refused.append(&mut next.refused);
            (round.taken, round.set) = (next.taken, next.set);
        }
    }

    /// Drops these, and all below them.
    fn pass(&mut self, taken: &[Document]) {
        for Document { id, .. } in taken {
            let queue = self.0.entry(id.name.file.clone()).or_default();
            queue.retain(|it| it.id.name.revision > id.name.revision);
        }
    }

    /// Tries each file's lowest. If none of those fits, it tries each file's next, up to the highest.
    fn step(&self, reader: &InputReader, base: &Snapshot<Inputs>) -> Round {
        let mut refused = BTreeMap::new();
        for depth in 0..self.0.values().map(Vec::len).max().unwrap_or_default() {
            let tried = (self.0.values()).filter_map(|it| it.get(depth).or(it.last()));
            let mut files = base.files.clone();
            files.extend((tried.clone()).map(|it| (it.id.name.file.clone(), undated(&it.bytes))));
            let (set, mut taken) = (accept(reader, &files, |_| true, base), Vec::new());
            for document in tried {
                match (set.value.as_ref().err()).or(set.refused.get(&document.id.name.file)) {
                    Some(cause) => drop(refused.insert(document.id.clone(), cause.clone())),
                    None => taken.push(document.clone()),
                }
            }
            if !taken.is_empty() {
                return Round {
                    taken,
                    replaced: Vec::new(),
                    set,
                    refused,
                };
            }
        }
        Round {
            taken: Vec::new(),
            replaced: Vec::new(),
            set: base.clone(),
            refused,
        }
    }

    /// Why each of these would be refused, if all were offered until no more fit.
    pub fn refusals(
        mut self,
        reader: &InputReader,
        base: &Snapshot<Inputs>,
    ) -> BTreeMap<Id, String> {
        let (mut base, mut refused) = (base.clone(), BTreeMap::new());
        loop {
            let round = self.step(reader, &base);
            refused.extend(round.refused);
            if round.taken.is_empty() {
                return refused;
            }
            round.taken.iter().for_each(|it| _ = refused.remove(&it.id));
            self.pass(&round.taken);
            base = round.set;
        }
    }
}

#[test]
fn a_list_waits_for_the_mended_case_that_it_was_written_for() {
    use crate::inputs::CASE;
    use crate::inputs::tests::{TO_THREE, TO_TWO, files};
    let weak = |branch: &str, mva| branch.replace("0.1 0 90", &format!("0.3 0 {mva}"));
    let first = files(&[&weak(TO_TWO, 60), TO_THREE], "a,2", "");
    let base = Snapshot::of(first.clone(), Inputs::parse(&first, None).map(Into::into));
    let document = |file: &str, number, mva| {
        let bytes = files(&[&weak(TO_THREE, mva), TO_TWO], "a,3", "")[file]
            .bytes
            .clone();
        let name = documents::Name::new(file, documents::Revision::numbered(number));
        Document::new(name, bytes, std::time::UNIX_EPOCH)
    };
    let all = [
        document(CASE, 2, 60),
        document("interfaces.csv", 1, 0),
        document(CASE, 1, 0),
    ];
    let refused = |documents: &[Document]| {
        let offers = Offers::from_iter(documents.iter().cloned());
        let refused = offers.refusals(&InputReader::default(), &base).into_keys();
        Vec::from_iter(refused.map(|it| it.name.to_string()))
    };
    assert_eq!(refused(&all[1..]), ["interfaces@1.csv", "transmission@1.m"]);
    assert_eq!(refused(&all), ["transmission@1.m"]);
}

#[test]
fn a_backlog_is_one_delivery_unless_a_forecast_drops_rows() {
    use crate::inputs::tests::{TO_THREE, TO_TWO, files};
    let first = files(&[TO_TWO, TO_THREE], "a,2", "");
    let base = Snapshot::of(first.clone(), Inputs::parse(&first, None).map(Into::into));
    let document = |name: &str, text: &str| {
        Document::new(
            name.parse().unwrap(),
            text.as_bytes(),
            std::time::UNIX_EPOCH,
        )
    };
    let forecast = |name, time| document(name, &format!("time,load\n2027-06-01T{time}:00Z,1\n"));
    let offers = Offers::from_iter([
        document("interfaces@1.csv", "area,bus\na,3\n"),
        document("interfaces@2.csv", "area,bus\na,2\n"),
        forecast("profiles@1.csv", "12:00"),
        forecast("profiles@2.csv", "12:00"),
        forecast("profiles@3.csv", "12:15"),
    ]);
    let round = offers.next_round(&InputReader::default(), &base);
    let taken = Vec::from_iter(round.taken.iter().map(|it| it.id.name.to_string()));
    assert_eq!(taken, ["interfaces@2.csv", "profiles@2.csv"]);
    assert_eq!(round.replaced.len(), 2);
}
