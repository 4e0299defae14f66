//! Judges the files of which the highest revision stands whole. They must be valid together.

use std::collections::BTreeMap;
use std::sync::Arc;

use documents::{Document, Files, Snapshot};
use grid::AreaFiles;

use super::fitting::{Choice, Offer};
use super::model::Reader;
use super::review_list::{ReviewList, Verdict, revision};
use super::{FIXED_NAMES, FORECAST, Inputs, OUTAGES, SWITCHING, is_noted};

#[derive(Clone)]
pub struct Whole {
    pub set: Snapshot<Inputs>,
    /// The accepted documents that `set` was made from.
    accepted: Option<Files>,
    /// As [`Reader::misfit`].
    misfit: Option<Arc<Inputs>>,
    /// The settings that were seen last, and the network that they name.
    named: Option<(Arc<[u8]>, Option<String>)>,
}

impl Default for Whole {
    fn default() -> Self {
        Self {
            set: Snapshot::of(Files::new(), Err("it has no inputs".into())),
            accepted: None,
            misfit: None,
            named: None,
        }
    }
}

fn highest<'a>(review_list: &ReviewList<'a>) -> Choice<'a> {
    let files = review_list.by_file.keys().filter(|it| is_noted(it));
    (files.filter_map(|file| Some((*file, review_list.highest(file)?)))).collect()
}

impl Whole {
    /// The chosen documents that their own settings make inputs of.
    fn files(&mut self, chosen: &Choice) -> Files {
        let settings = chosen.get(AreaFiles::SETTINGS).map(|it| &it.bytes);
        if settings != self.named.as_ref().map(|it| &it.0) {
            self.named = settings.map(|it| (it.clone(), AreaFiles::network_file(it).ok()));
        }
        let network = self.named.as_ref().and_then(|it| it.1.as_deref());
        let read =
            (chosen.iter()).filter(|it| FIXED_NAMES.contains(it.0) || Some(*it.0) == network);
        read.map(|it| (it.0.to_string(), it.1.to_file())).collect()
    }

    /// Puts the accepted documents in force, whichever copy judged them. Returns whether that is news.
    pub fn follow(&mut self, review_list: &ReviewList, reader: Reader) -> bool {
        let files = self.files(&highest(review_list));
        if self.accepted.as_ref() == Some(&files) {
            return false;
        }
        let value = documents::parse(&reader, &files, self.set.in_force());
        let untied = || {
            documents::parse(
                &Reader {
                    ties: &[],
                    ..reader
                },
                &files,
                None,
            )
            .ok()
        };
        self.misfit = value.is_err().then(untied).flatten().map(Arc::new);
        self.set = Snapshot::of(files.clone(), value.map(Arc::new));
        self.accepted = Some(files);
        true
    }

    /// Judges the open documents, each file's in order of revision. `taken` sees each set that comes into force.
    pub fn judge<'a>(
        &mut self,
        review_list: &mut ReviewList<'a>,
        reader: Reader,
        taken: &mut dyn FnMut(&Self, &mut ReviewList),
    ) {
        let is_due = |file: &&str| is_noted(file) && !review_list.unjudged(file).is_empty();
        if !review_list.by_file.keys().any(is_due) || self.must_wait(review_list) {
            return;
        }
        let mut round = |own: &mut Self,
                         review_list: &mut ReviewList<'a>,
                         pick: &dyn Fn(&[&Document]) -> Option<usize>| {
            let picked = queues(review_list).into_iter();
            let picked = picked.filter_map(|(file, queue)| Some((file, queue[pick(&queue)?])));
            let picked = Choice::from_iter(picked);
            // A lot's members needn't have the same places in their queues.
            for member in [None].into_iter().chain(picked.values().map(Some)) {
                let new = member.map_or(Some(picked.clone()), |it| {
                    with_lot(review_list, &picked, it)
                });
                if new.is_some_and(|it| own.offer(review_list, reader, it)) {
                    taken(own, review_list);
                }
            }
        };
        if self.set.value.is_err() {
            round(self, review_list, &|_| Some(0));
        }
        if self.set.value.is_err() {
            round(self, review_list, &|queue| Some(queue.len() - 1));
        }
        // Nothing orders two files' revisions, but their last ones are meant for each other.
        let most = |review_list: &ReviewList| {
            queues(review_list)
                .values()
                .map(Vec::len)
                .max()
                .unwrap_or(0)
        };
        let has_model = self.set.value.is_ok();
        for list in lists_ahead(review_list).into_iter().filter(|_| has_model) {
            round(self, review_list, &|queue| {
                queue.iter().position(|it| it.id == list.id)
            });
        }
        for behind in (0..most(review_list)).rev().filter(|_| has_model) {
            round(self, review_list, &|queue| {
                queue.len().checked_sub(behind + 1)
            });
        }
        // Unless a last one is bad, and the one before it fits another file's.
        for behind in (1..most(review_list)).filter(|_| has_model) {
            if queues(review_list).len() > 1 {
                round(self, review_list, &|queue| {
                    Some(queue.len().saturating_sub(behind + 1))
                });
            }
        }
        for file in Vec::from_iter(
            review_list
                .by_file
                .keys()
                .copied()
                .filter(|it| is_noted(it)),
        ) {
            for document in review_list.open(file) {
                let verdict = match review_list.is_passed(document) {
                    true if file == FORECAST => continue,
                    true => Verdict::Replaced,
                    false => match &self.set.value {
                        Err(cause) if FIXED_NAMES.contains(&file) => {
                            Verdict::Refused(cause.clone())
                        }
                        _ => Verdict::Unread,
                    },
                };
                if review_list
                    .verdict(document)
                    .is_none_or(|it| *it == Verdict::Unread)
                {
                    review_list.rule(document, verdict);
                }
            }
        }
    }

    /// A forecast can't be judged without the cycle. A new model must not overtake it meanwhile, or it
    /// would be taken to be in that model's units.
    pub fn must_wait(&self, review_list: &ReviewList) -> bool {
        let is_model = |file: &&str| ![FORECAST, SWITCHING, OUTAGES].contains(file);
        let has_both = |it: BTreeMap<_, _>| it.contains_key(FORECAST) && it.keys().any(is_model);
        review_list.arrivals.known.cycle.is_none()
            && self.set.value.is_ok()
            && has_both(queues(review_list))
    }

    /// Judges these together. Returns whether any came into force.
    fn offer<'a>(
        &mut self,
        review_list: &mut ReviewList<'a>,
        reader: Reader,
        mut new: Choice<'a>,
    ) -> bool {
        let mut chosen = highest(review_list);
        let before = self.files(&chosen);
        chosen.extend(&new);
        let mut offered = self.files(&chosen);
        if let Ok(inputs) = &self.set.value {
            // The old network is needed if the new settings are refused.
            let old = chosen.get_key_value(&*inputs.network_file);
            offered.extend(old.map(|it| (it.0.to_string(), it.1.to_file())));
        }
        new.retain(|file, _| offered.contains_key(*file));
        if new.is_empty() {
            return false;
        }
        let misfit = self.misfit.clone();
        let reader = Reader {
            misfit: misfit.as_deref(),
            ..reader
        };
        let offer = Offer {
            review_list,
            reader,
            new: &new,
            offered: &offered,
            in_force: (self.set.in_force()).or(misfit.as_deref().map(|it| (&before, it))),
            layouts: Default::default(),
        };
        let mut set = documents::accept(&reader, &offered, &offer, &self.set);
        let refused = std::mem::take(&mut set.refused);
        if let Ok(inputs) = &set.value {
            (set.files).retain(|it, _| FIXED_NAMES.contains(&&**it) || *it == inputs.network_file);
        }
        for (file, document) in new {
            let verdict = match set.value.as_ref().err().or(refused.get(file)) {
                Some(cause) => Verdict::Refused(cause.clone()),
                None if set.files.contains_key(file) => Verdict::Accepted,
                None => Verdict::Unread,
            };
            review_list.rule(document, verdict);
        }
        let files = self.files(&highest(review_list));
        let is_news = files != before;
        if is_news || set.value.is_err() {
            (self.set, self.accepted) = (set, Some(files));
        }
        is_news
    }
}

/// What is still open of the `picked`, with all of one's lot. `None` if that adds nothing.
fn with_lot<'a>(
    review_list: &ReviewList<'a>,
    picked: &Choice<'a>,
    member: &Document,
) -> Option<Choice<'a>> {
    let lot = Some(&member.context.lot).filter(|it| !it.is_empty())?;
    let open = Vec::from_iter(queues(review_list).into_values().flatten());
    let is_picked = |it: &&Document| {
        picked
            .get(&*it.id.name.file)
            .is_some_and(|own| own.id == it.id)
    };
    let others = open
        .iter()
        .copied()
        .filter(|it| lot.contains(&it.id) && !is_picked(it));
    let is_open = open.iter().any(|it| it.id == member.id);
    (others.clone().next()).filter(|_| is_open)?;
    let all = open.iter().copied().filter(is_picked).chain(others);
    Some(all.map(|it| (&*it.id.name.file, it)).collect())
}

/// The new lists that came well before each of several networks, and that must not be overtaken by the first.
fn lists_ahead<'a>(review_list: &ReviewList<'a>) -> Vec<&'a Document> {
    let all = queues(review_list).into_values().flatten();
    let (mut lists, mut networks): (Vec<_>, Vec<_>) =
        all.partition(|it| [SWITCHING, OUTAGES].contains(&&*it.id.name.file));
    networks.retain(|it| !FIXED_NAMES.contains(&&*it.id.name.file));
    lists.retain(|list| {
        review_list.verdict(list).is_none()
            && networks.len() > 1
            && networks.iter().all(|it| list.is_ahead_of(it))
    });
    lists
}

/// By file, the open documents above the one that stands, in rising revision.
fn queues<'a>(review_list: &ReviewList<'a>) -> BTreeMap<&'a str, Vec<&'a Document>> {
    let queue = |file: &&'a str| {
        let (mut open, stands) = (
            review_list.open(file),
            review_list.highest(file).map(revision),
        );
        open.retain(|it| Some(revision(it)) > stands);
        (!open.is_empty()).then_some((*file, open))
    };
    let files = review_list.by_file.keys().filter(|it| is_noted(it));
    files.filter_map(queue).collect()
}
