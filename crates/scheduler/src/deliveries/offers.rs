//! Which of this scheduler's documents the registry can take next. It does no I/O.
//!
//! Each file's are judged in the order of their revisions, since a case may fit only after a list has
//! changed. Only the highest that fit are sent, or a busy feed would outrun the registry.

use std::collections::BTreeMap;

use documents::{Document, Id, Snapshot, accept};

use super::desk::timestamp;
use super::grounds::{Grounds, Offer, is_list};
use super::undated;
use crate::Inputs;
use crate::inputs::{CASE, InputReader, MOST_NEW_BYTES, PROFILES};

/// By file, in rising revision.
#[derive(Clone, Default)]
pub struct Offers(BTreeMap<String, Vec<Document>>, Grounds);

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
        Self(offers, Grounds::default())
    }
}

impl Offers {
    pub fn documents(&self) -> impl Iterator<Item = &Document> {
        self.0.values().flatten()
    }

    pub fn on(self, grounds: Grounds) -> Self {
        Self(self.0, grounds)
    }

    /// As many steps as one delivery can stand for.
    pub fn next_round(mut self, reader: &InputReader, base: &Snapshot<Inputs>) -> Round {
        let mut round = self.step(reader, base);
        loop {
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

    /// Tries each file's lowest. If none of those fits, it tries each file's next, up to the highest. It drops
    /// those that it takes, and all below them.
    fn step(&mut self, reader: &InputReader, base: &Snapshot<Inputs>) -> Round {
        let mut round = Round {
            taken: Vec::new(),
            replaced: Vec::new(),
            set: base.clone(),
            refused: BTreeMap::new(),
        };
        let most = self.0.values().map(Vec::len).max().unwrap_or_default();
        for tried in (0..most).flat_map(|depth| self.tries(depth)) {
            self.try_together(&tried, reader, base, &mut round);
            if !round.taken.is_empty() {
                break;
            }
        }
        self.1.follow(&base.files, &round.taken);
        for Document { id, .. } in &round.taken {
            let queue = self.0.entry(id.name.file.clone()).or_default();
            queue.retain(|it| it.id.name.revision > id.name.revision);
        }
        round
    }

    /// Each file's document at this depth, and then the same with all of each one's lot.
    fn tries(&self, depth: usize) -> Vec<Vec<&Document>> {
        let picked = (self.0.values()).filter_map(|it| it.get(depth).or(it.last()));
        // A case must not overtake a list that came well before it.
        let overtakes = |case: &Document| {
            let mut later = self.0.values().flat_map(|it| it.iter().skip(depth + 1));
            later.any(|it| is_list(it) && it.is_ahead_of(case))
        };
        let picked = Vec::from_iter(picked.filter(|it| it.id.name.file != CASE || !overtakes(it)));
        let mut tries = vec![picked.clone()];
        for lot in picked
            .iter()
            .map(|it| &it.context.lot)
            .filter(|it| !it.is_empty())
        {
            let members = self.documents().filter(|it| lot.contains(&it.id));
            let all = (picked.iter().copied().chain(members)).map(|it| (&it.id.name.file, it));
            let all = Vec::from_iter(BTreeMap::from_iter(all).into_values());
            let is_same =
                |it: &Vec<&Document>| it.iter().map(|it| &it.id).eq(all.iter().map(|it| &it.id));
            if !tries.iter().any(is_same) {
                tries.push(all);
            }
        }
        tries
    }

    fn try_together(
        &self,
        new: &[&Document],
        reader: &InputReader,
        base: &Snapshot<Inputs>,
        round: &mut Round,
    ) {
        let mut files = base.files.clone();
        files.extend((new.iter()).map(|it| (it.id.name.file.clone(), undated(&it.bytes))));
        let case = new.iter().find(|it| it.id.name.file == CASE);
        let time = case.map(|it| timestamp(it.arrived)).unwrap_or_default();
        let offer = Offer {
            new,
            ..self.1.offer(base, reader.start, time)
        };
        let set = accept(reader, &files, &offer, base);
        let cause_of = |id: &Id| (set.value.as_ref().err()).or(set.refused.get(&id.name.file));
        for document in new {
            // One with the bytes that stand is never left out, but shares the fate of its lot.
            let lot = new
                .iter()
                .filter(|it| it.context.lot.contains(&document.id));
            let is_idle =
                base.files.get(&document.id.name.file) == files.get(&document.id.name.file);
            let cause =
                cause_of(&document.id).or(lot.filter(|_| is_idle).find_map(|it| cause_of(&it.id)));
            match cause {
                Some(cause) => drop(round.refused.insert(document.id.clone(), cause.clone())),
                None => round.taken.push((*document).clone()),
            }
        }
        if !round.taken.is_empty() {
            round.set = set;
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
            base = round.set;
        }
    }
}

#[test]
fn a_list_waits_for_the_mended_case_that_it_was_written_for() {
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
        let grounds = Grounds::of(documents, &Default::default(), Default::default(), |_| None);
        let offers = Offers::from_iter(documents.iter().cloned()).on(grounds);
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

#[test]
fn a_list_that_follows_a_refused_case_waits_for_it_and_no_other_does() {
    use crate::inputs::tests::{TO_THREE, TO_TWO, files};
    let weak = |branch: &str, mva| branch.replace("0.1 0 90", &format!("0.3 0 {mva}"));
    let first = files(&[&weak(TO_TWO, 60), TO_THREE], "a,2", "branch,bus:1-2,,");
    let base = Snapshot::of(first.clone(), Inputs::parse(&first, None).map(Into::into));
    for (area, outages, waiting) in [
        (
            "a,3",
            "branch,bus:1-3,,",
            &["interfaces.csv", "outages.csv", CASE][..],
        ),
        ("a,1", "branch,bus:1-2,,\ngenerator,1,,", &[CASE]),
    ] {
        let next = files(&[&weak(TO_THREE, 0), TO_TWO], area, outages);
        let all = Vec::from_iter(next.into_iter().map(|(name, file)| {
            let name = documents::Name::new(&name, documents::Revision::numbered(1));
            Document::new(name, file.bytes, std::time::UNIX_EPOCH)
        }));
        let grounds = Grounds::of(&all, &Default::default(), Default::default(), |_| None);
        let refused = (Offers::from_iter(all).on(grounds)).refusals(&InputReader::default(), &base);
        assert!(
            refused.keys().map(|it| &it.name.file).eq(waiting),
            "{refused:?}"
        );
    }
}
