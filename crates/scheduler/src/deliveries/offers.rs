//! Which of this scheduler's documents the registry can take next. It does no I/O.
//!
//! Each file's go in the order of their revisions. A later forecast may drop rows, and a case may
//! fit only after a list has changed, so none is skipped.

use std::collections::BTreeMap;

use documents::{Document, Id, Snapshot, accept};

use super::undated;
use crate::Inputs;
use crate::inputs::InputReader;

/// By file, in rising revision.
#[derive(Clone, Default)]
pub struct Offers(BTreeMap<String, Vec<Document>>);

/// One delivery to the registry.
pub struct Round {
    /// One of each file at most. With none, all that are left are refused.
    pub taken: Vec<Document>,
    /// What would be in force afterwards.
    pub set: Snapshot<Inputs>,
    /// Why each that was tried doesn't fit.
    pub refused: BTreeMap<Id, String>,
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

    /// Tries each file's lowest. If none of those fits, it tries each file's next, up to the highest.
    pub fn next_round(&self, reader: &InputReader, base: &Snapshot<Inputs>) -> Round {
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
                    set,
                    refused,
                };
            }
        }
        Round {
            taken: Vec::new(),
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
            let round = self.next_round(reader, &base);
            refused.extend(round.refused);
            if round.taken.is_empty() {
                return refused;
            }
            for Document { id, .. } in round.taken {
                refused.remove(&id);
                let queue = self.0.entry(id.name.file).or_default();
                queue.retain(|it| it.id.name.revision > id.name.revision);
            }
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
