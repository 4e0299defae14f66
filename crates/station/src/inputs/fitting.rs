//! Finds the networks that each offered list was written for, and keeps lots together.

use std::cell::{LazyCell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::SystemTime;

use documents::{Document, Files, Id, Terms};
use grid::{AreaFiles, Below, Fitting, Layout, List, Mention, Origin};

use super::model::{Reader, is_same};
use super::review_list::{ReviewList, Verdict};
use super::{FIXED_NAMES, FORECAST, Inputs, OUTAGES, RULES, SWITCHING, is_noted};

const SETTINGS: &str = AreaFiles::SETTINGS;
const DEVICES: &str = AreaFiles::DEVICES;
/// The files whose rows name a network's buses and elements.
pub const NAMING: [&str; 4] = [DEVICES, SETTINGS, SWITCHING, OUTAGES];

/// One document of each file.
pub type Choice<'a> = BTreeMap<&'a str, &'a Document>;

/// Documents that are judged together.
pub struct Offer<'a, 'r> {
    pub review_list: &'r ReviewList<'a>,
    pub reader: Reader<'r>,
    pub new: &'r Choice<'a>,
    /// With the accepted ones.
    pub offered: &'r Files,
    pub in_force: Option<(&'r Files, &'r Inputs)>,
    /// `None` for a network that can't be read.
    pub layouts: RefCell<BTreeMap<Vec<Id>, Option<Rc<Layout>>>>,
}

/// A network that a list may have been written for, and whether that has yet to be accepted.
type Basis = (Model, bool);

#[derive(Clone)]
enum Model {
    Offered,
    InForce,
    Other(Rc<Layout>),
}

impl Terms<Inputs> for Offer<'_, '_> {
    /// Those that were refused before go first. A network gives way to a list that it would move.
    fn rank(&self, name: &str) -> u8 {
        let is_fresh =
            (self.new.get(name)).is_some_and(|it| self.review_list.verdict(it).is_none());
        2 * u8::from(is_fresh) + u8::from(name != SETTINGS && FIXED_NAMES.contains(&name))
    }

    fn check_lots(&self, files: &Files) -> Result<(), String> {
        let mut entering = self.new.values().filter(|it| is_in(files, it));
        entering.try_for_each(|own| {
            own.check_lot(|id| {
                let file = &*id.name.file;
                let is_unread = !FIXED_NAMES.contains(&file) && !self.offered.contains_key(file);
                let entering = self.new.get(file).filter(|it| is_in(files, it));
                is_unread
                    || entering.is_some_and(|it| it.context.lot.contains(&own.id))
                    || is_made_up_for(self.review_list, id)
            })
        })
    }

    fn check_lists(&self, files: &Files, inputs: &Inputs) -> Result<(), String> {
        let Some((before, previous)) = self.in_force else {
            return Ok(());
        };
        let is_same_model = Arc::ptr_eq(&inputs.area.devices, &previous.area.devices);
        let bases = NAMING.map(|file| match self.new.get(file) {
            Some(list) if !is_same(files, before, file) => self.bases(list, (files, inputs)),
            _ => Vec::new(),
        });
        let is_offered = |it: &Basis| matches!(it.0, Model::Offered);
        if is_same_model && bases.iter().flatten().all(is_offered) {
            return Ok(());
        }
        let offered = inputs.area.layout();
        let is_same_network = inputs.network_file == previous.network_file
            && is_same(files, before, &inputs.network_file);
        let (earlier, mut fittings, mut lists) = (OnceCell::new(), Vec::new(), Vec::new());
        for (file, bases) in NAMING.into_iter().zip(&bases) {
            // `devices.csv` may have numbered ids too, which outages name.
            let in_force = match is_same_model || is_same_network && file != OUTAGES {
                true => &offered,
                false => earlier.get_or_init(|| previous.area.layout()),
            };
            let bases = bases.iter().map(|(model, is_waiting)| Origin {
                layout: match model {
                    Model::Offered => &offered,
                    Model::InForce => in_force,
                    Model::Other(it) => it,
                },
                is_waiting: *is_waiting,
            });
            let list = List {
                file,
                rows: mentions(inputs, file),
                in_force: mentions(previous, file),
                below: (!is_same_network)
                    .then(|| self.below(file, inputs))
                    .flatten()
                    .unwrap_or_default(),
                bases: bases.collect(),
            };
            if !list.rows.is_empty() {
                fittings.push(Fitting::new(&inputs.network_file, in_force, &offered));
                lists.push(list);
            }
        }
        Fitting::fit_all(&mut Vec::from_iter(fittings.iter().zip(lists)))
    }
}

impl<'a> Offer<'a, '_> {
    fn bases(&self, list: &Document, set: (&Files, &Inputs)) -> Vec<Basis> {
        let (review_list, context) = (self.review_list, &list.context);
        let held = |id: &Id| {
            let unkept = || review_list.of(&id.name.file).find(|it| it.id == *id);
            review_list.holdings.basis(id).or_else(unkept)
        };
        let stored = context.bases.iter().filter_map(|basis| {
            self.basis(list, set, &|file| basis.of(file).map_while(held).collect())
        });
        // Nothing shows whether a model that was found together with it came first.
        let near = |file: &str| {
            let mut all = review_list.open(file);
            all.retain(|it| !review_list.is_passed(it) && !list.is_ahead_of(it));
            all.into_iter()
                .rev()
                .chain(review_list.highest(file))
                .collect()
        };
        let is_model = |it: &Id| !FIXED_NAMES.contains(&&*it.name.file);
        let near = (!context.lot.iter().any(is_model)).then(|| self.basis(list, set, &near));
        stored.chain(near.flatten().filter(|it| it.1)).collect()
    }

    /// `of` gives a file's documents, highest first. The first that can be read counts.
    fn basis(
        &self,
        list: &Document,
        set: (&Files, &Inputs),
        of: &dyn Fn(&str) -> Vec<&'a Document>,
    ) -> Option<Basis> {
        let file = &*list.id.name.file;
        let all = match file {
            SETTINGS => vec![list],
            _ => of(SETTINGS),
        };
        let named = |it: &Document| AreaFiles::network_file(&it.bytes).ok();
        let (settings, name) = all.into_iter().find_map(|it| Some((it, named(it)?)))?;
        let devices = (RULES.rests_on)(file, DEVICES).then(|| of(DEVICES).first().copied());
        let devices = devices.flatten();
        of(&name).into_iter().find_map(|network| {
            let parts = || [network].into_iter().chain(devices);
            let is_that_of = |(files, inputs): (&Files, &Inputs)| {
                let has = |it: &Document| {
                    (files.get(&it.id.name.file)).is_some_and(|own| own.bytes == it.bytes)
                };
                inputs.network_file == name && parts().all(has)
            };
            let read = || {
                let listed = devices.map(|it| &*it.bytes);
                Layout::of_area(&settings.bytes, &network.bytes, listed).map(Rc::new)
            };
            let model = match self.in_force {
                _ if is_that_of(set) => Model::Offered,
                Some(in_force) if is_that_of(in_force) => Model::InForce,
                _ => {
                    let key = parts().chain([settings]).map(|it| it.id.clone()).collect();
                    let mut layouts = self.layouts.borrow_mut();
                    Model::Other(layouts.entry(key).or_insert_with(read).clone()?)
                }
            };
            let is_waiting = parts().any(|it| !is_accepted(self.review_list, &it.id));
            Some((model, is_waiting))
        })
    }

    /// As [`List::below`], for the `offered` network.
    fn below(&self, file: &str, offered: &Inputs) -> Option<Vec<Below<Vec<Mention>>>> {
        let (before, previous) = self.in_force?;
        let network = self.new.get(&*offered.network_file);
        let came = network.map_or(self.review_list.now.files, |it| it.arrived);
        let all = last_changes(self.review_list, file, previous, came);
        is_recent(all.last()?, came).then_some(())?;
        let read = |step: &[&Document]| {
            let mut files = before.clone();
            files.insert(file.into(), step[0].to_file());
            let inputs = documents::parse(&self.reader, &files, self.in_force).ok()?;
            let (list, is_recent) = (mentions(&inputs, file), is_recent(step[1], came));
            Some(Below { list, is_recent })
        };
        Some(all.windows(2).filter_map(read).collect())
    }
}

fn is_recent(change: &Document, time: SystemTime) -> bool {
    time < change.arrived + grid::PERIOD.unsigned_abs()
}

/// The accepted documents that changed a list after the network in force, led by the one before them. A list
/// with new bus numbers may be sent just ahead of its network. Of other lists, only recent changes matter.
pub fn last_changes<'a>(
    review_list: &ReviewList<'a>,
    file: &str,
    inputs: &Inputs,
    time: SystemTime,
) -> Vec<&'a Document> {
    let (mut all, network) = (review_list.accepted(file), &inputs.network_file);
    let Some(Document { id: standing, .. }) = review_list.highest(network) else {
        return Vec::new();
    };
    all.dedup_by(|later, earlier| later.bytes == earlier.bytes);
    // Devices are always at buses, and may be too many to list at each review.
    let rows = LazyCell::new(|| mentions(inputs, file));
    let has_buses = || file == DEVICES || rows.iter().any(|it| it.target.is_by_buses());
    let counts = |change: &&&Document| {
        let context = &change.context;
        !context.lot.contains(standing)
            && (context.bases.iter()).any(|it| it.of(network).last() == Some(standing))
            && (has_buses() || is_recent(change, time) && !rows.is_empty())
    };
    let count = all.iter().skip(1).rev().take_while(counts).count();
    let Some(last) = all.pop().filter(|_| count > 0) else {
        return Vec::new();
    };
    let mut all = all.split_off(all.len() - count);
    List::forget(&mut all);
    all.push(last);
    all
}

/// Whether the rest of a lot needn't wait for this member: it is accepted, or is no model and only came too late.
pub fn is_made_up_for(review_list: &ReviewList, id: &Id) -> bool {
    let is_late = |it: &Document| {
        [FORECAST, SWITCHING, OUTAGES].contains(&&*id.name.file)
            && review_list.is_passed(it)
            && !matches!(review_list.verdict(it), Some(Verdict::Refused(_)))
    };
    !is_noted(&id.name.file)
        || is_accepted(review_list, id)
        || (review_list.of(&id.name.file)).any(|it| it.id == *id && is_late(it))
}

fn is_accepted(review_list: &ReviewList, id: &Id) -> bool {
    review_list.holdings.is_accepted(id) || review_list.verdicts.get(id) == Some(&Verdict::Accepted)
}

fn is_in(files: &Files, document: &Document) -> bool {
    files.get(&document.id.name.file) == Some(&document.to_file())
}

fn mentions(inputs: &Inputs, file: &str) -> Vec<Mention> {
    match file {
        DEVICES => inputs.area.listed_devices(),
        SETTINGS => inputs.area.listed_controls(),
        OUTAGES => Mention::of_outages(&inputs.outages),
        _ => (inputs.switched.iter().zip(inputs.branches.values()))
            .map(|(branch, is_closed)| Mention::of_switching(branch.clone(), *is_closed))
            .collect(),
    }
}
