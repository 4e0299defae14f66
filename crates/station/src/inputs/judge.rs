//! Judges an area's documents, and says what is in force. It reads no clock and touches no file.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use agent::{MeterRows, Tie};
use documents::{Document, Holdings, Id, Name, Revision, Snapshot};

use super::charge::Charges;
use super::fitting::{NAMING, last_changes};
use super::forecasts::{self, Forecasts, Issue};
use super::meter::Meter;
use super::model::Reader;
use super::review_list::{First, ReviewList, Verdict, revision};
use super::scales::Scales;
use super::ties::Switches;
use super::whole::Whole;
use super::{
    AGEING, CHARGE, Current, FIXED_NAMES, FORECAST, Horizon, InForce, Inputs, LISTS, METER,
    TIE_SWITCHES, Used, heavy, succession, unread,
};
use crate::clock::{Now, Sighting};

/// How many of one file's documents are kept that aren't accepted, and how many while readings can't be judged.
const MOST_REFUSED: usize = 16;
const MOST_WAITING: usize = 4096;
/// How many networks are kept that the settings don't name.
const MOST_UNREAD: usize = 4;
/// How many verdicts outlast their documents, for senders who have yet to be told.
const MOST_PAST: usize = 8192;

/// A feed that sends a document to both copies does so within this time.
const SENT_TOGETHER: Duration = Duration::from_mins(1);

/// All that one review goes by.
#[derive(Clone, Copy)]
pub struct Review<'a> {
    pub holdings: &'a Holdings,
    /// They count until `holdings` have begun.
    pub first: &'a First,
    /// More documents, which are on trial or have yet to be synced.
    pub unkept: &'a [Document],
    /// By file, why something that lies in the folder is refused.
    pub strays: &'a BTreeMap<String, String>,
    pub horizon: &'a Horizon,
    pub now: Now,
    /// Whether the folder has been looked at, since it may have more.
    pub is_complete: bool,
    /// Only the active copy may.
    pub may_judge: bool,
    /// Whether higher revisions have had all of these dates.
    pub is_metered: &'a dyn Fn(Revision, &MeterRows) -> bool,
}

#[derive(Clone, Default)]
pub struct Judge {
    area: String,
    ties: Vec<Tie>,
    verdicts: BTreeMap<Id, Verdict>,
    past: VecDeque<(Id, Verdict)>,
    sightings: BTreeMap<Id, Sighting>,
    /// What the last review went by.
    horizon: Horizon,
    first: Option<First>,
    whole: Whole,
    forecasts: Forecasts,
    scales: Scales,
    /// The inputs with a lengthened forecast, and the model and the issues that they were made from.
    lengthened: Option<(Arc<Inputs>, Vec<Id>, Snapshot<Inputs>)>,
    meter: Meter,
    charges: Arc<Charges>,
    switches: Switches,
    current: Option<Current>,
    spent: Vec<Id>,
    /// The networks that the settings don't name, with the cause of each that counts as refused by now.
    unread: BTreeMap<Id, Option<String>>,
    /// While this is set, large documents rest unless they are among these.
    awake: Option<Vec<Document>>,
    /// Those that rest, and that are due to be judged.
    due: BTreeSet<Id>,
    /// As a review on the side has read them, until the next one here.
    adopted_charges: Option<Arc<Charges>>,
}

impl Judge {
    pub fn new(area: &str, ties: &[Tie]) -> Self {
        Self {
            area: area.into(),
            ties: ties.into(),
            ..Self::default()
        }
    }

    /// Gives each state that the inputs go through, if they change. A first review begins with what
    /// was accepted before it.
    pub fn hear(&mut self, review: Review) -> Vec<Current> {
        let Review { holdings, now, .. } = review;
        let first = Some(review.first).filter(|_| !holdings.has_begun());
        let unkept = first
            .iter()
            .flat_map(|it| &it.documents)
            .chain(review.unkept);
        let all = holdings.documents().chain(unkept).map(|it| (&it.id, it));
        let all = BTreeMap::from_iter(all);
        self.prepare(&all, first, review);

        let mut by_file = BTreeMap::<_, Vec<_>>::new();
        for (id, document) in all {
            by_file.entry(&*id.name.file).or_default().push(document);
        }
        let (mut verdicts, sightings) =
            (std::mem::take(&mut self.verdicts), self.sightings.clone());
        let arrivals = review.horizon.clone().at(now);
        let mut review_list = ReviewList {
            holdings,
            resting: BTreeSet::new(),
            disputed: disputed(&by_file, holdings),
            settled: (holdings
                .documents()
                .map(|it| &it.id)
                .filter(|it| holdings.is_accepted(it)))
            .collect(),
            standing: BTreeMap::new(),
            by_file,
            verdicts: &mut verdicts,
            sightings: &sightings,
            arrivals: &arrivals,
            now,
            may_judge: false,
            misread: (self.current.as_ref()).map_or_else(BTreeMap::new, |it| it.misread.clone()),
            may_relent: std::mem::replace(&mut self.horizon, review.horizon.clone())
                != self.horizon,
        };
        review_list.find_standing();
        if let Some(awake) = self.awake.as_ref().filter(|_| first.is_none()) {
            review_list.resting = heavy::resting(&review_list, awake);
        }
        // A waiting copy's verdicts on its first files are never kept, but it must know that it has some.
        let mut states = self.go_through(
            &mut review_list,
            review,
            review.may_judge || first.is_some(),
        );
        let is_due = |id: &&Id| {
            review_list.may_relent
                || self.due.contains(id)
                || !review_list.verdicts.contains_key(id)
        };
        let resting = review_list.resting.iter().filter(|_| review_list.may_judge);
        let resting = resting.filter(|it| it.name.file != CHARGE || self.whole.set.value.is_ok());
        self.due = resting.filter(is_due).cloned().collect();
        self.unread = BTreeMap::from_iter(self.whole.set.value.iter().flat_map(|inputs| {
            let all = unread::find(&review_list, inputs).into_iter();
            all.map(|(it, is_due)| (it.id.clone(), is_due.then(|| unread::cause(it, inputs))))
        }));
        let refused = self.refusals(&review_list, review, first);
        let is_open = |file: &&str| !review_list.open(file).is_empty();
        let awaits_verdicts = !review.is_complete
            || self.whole.must_wait(&review_list)
            || !review_list.may_judge && review_list.by_file.keys().any(is_open);
        let did_await = self.current.as_ref().is_none_or(|it| it.awaits_verdicts);
        for state in &mut states {
            (state.refused, state.awaits_verdicts) = (refused.clone(), did_await);
        }
        let last = states.last_mut().expect("there is always one");
        last.awaits_verdicts = awaits_verdicts;
        // None may go for the sake of one that a power cut could lose.
        self.spent = self.find_spent(&review_list, last);
        self.spent.retain(|_| review.unkept.is_empty());
        self.verdicts = verdicts;

        let mut news = Vec::new();
        for state in states {
            if self.current.as_ref().is_none_or(|it| !is_same(it, &state)) {
                news.push(self.current.insert(state.into()).clone());
            }
        }
        news
    }

    /// Forgets what is no longer held, and notes what is new.
    fn prepare(&mut self, all: &BTreeMap<&Id, &Document>, first: Option<&First>, review: Review) {
        let is_mended = first.is_some() && first != self.first.as_ref();
        if is_mended {
            self.whole = Whole::default();
        }
        if is_mended || first.is_none() && !review.may_judge {
            self.verdicts.clear();
        }
        self.first = first.cloned();
        let accepted = first.iter().flat_map(|it| &it.accepted);
        (self.verdicts).extend(accepted.map(|it| (it.clone(), Verdict::Accepted)));
        let gone = self.verdicts.extract_if(.., |id, _| !all.contains_key(id));
        self.past
            .extend(gone.filter(|it| it.1 != Verdict::Accepted));
        self.past.drain(..self.past.len().saturating_sub(MOST_PAST));

        let is_current =
            |id: &Id, it: &Sighting| all.get(id).is_some_and(|own| own.arrived == it.delivered);
        self.sightings.retain(|id, it| is_current(id, it));
        let is_dated = |file: &str| AGEING.contains(&file) || LISTS.contains(&file);
        for (id, document) in all.iter().filter(|it| is_dated(&it.0.name.file)) {
            if !self.sightings.contains_key(id) {
                let sighting = review.horizon.clock.sighting(document.arrived, review.now);
                self.sightings.insert((*id).clone(), sighting);
            }
        }
    }

    fn go_through(
        &mut self,
        review_list: &mut ReviewList,
        review: Review,
        may_judge: bool,
    ) -> Vec<InForce> {
        let (area, ties) = (self.area.clone(), self.ties.clone());
        let reader = Reader {
            area: &area,
            ties: &ties,
            arrivals: review_list.arrivals,
            misfit: None,
        };
        let (mut whole, mut states) = (std::mem::take(&mut self.whole), Vec::new());
        let is_new_model = whole.follow(review_list, reader);
        review_list.may_relent |= is_new_model;
        self.switches.follow(review_list);
        if is_new_model {
            self.read_rows(review_list, &whole.set, review);
            states.push(self.state(review_list, reader, &whole.set));
        }
        review_list.may_judge = may_judge;
        let area_of = |it: &Whole| it.set.value.as_ref().ok().map(|it| it.area.clone());
        let mut last = area_of(&whole);
        whole.judge(review_list, reader, &mut |whole, review_list| {
            review_list.may_relent = true;
            let Some(area) = area_of(whole) else { return };
            let before = last.replace(area.clone());
            // A list that the next one replaces at once leaves nothing behind.
            if before.iter().any(|it| Arc::ptr_eq(it, &area)) {
                return;
            }
            if before.is_none_or(|it| !Arc::ptr_eq(&it.devices, &area.devices)) {
                self.read_rows(review_list, &whole.set, review);
            }
            states.push(self.state(review_list, reader, &whole.set));
        });
        self.forecasts.follow(review_list);
        self.forecasts.judge_late(review_list, reader, &whole.set);
        self.switches.judge(review_list, &ties);
        self.read_rows(review_list, &whole.set, review);
        states.push(self.state(review_list, reader, &whole.set));
        self.whole = whole;
        states
    }

    fn read_rows(&mut self, review_list: &mut ReviewList, set: &Snapshot<Inputs>, review: Review) {
        let inputs = set.value.as_deref().ok();
        self.meter.update(review_list, inputs, review.is_metered);
        if let Some(inputs) = inputs {
            self.charges = (self.charges).update(review_list, inputs, self.adopted_charges.take());
        }
    }

    fn state(
        &mut self,
        review_list: &ReviewList,
        reader: Reader,
        set: &Snapshot<Inputs>,
    ) -> InForce {
        let inputs = set.value.as_deref().ok();
        self.forecasts.follow(review_list);
        let forecasts = self.forecasts.issues(review_list, set, &mut self.scales);
        let whole = set.files.keys().filter(|it| *it != FORECAST);
        let whole = whole.filter_map(|it| Some((&review_list.highest(it)?.id, None)));
        let used = whole.chain(forecasts.iter().map(|it| (&it.id, Some(it.periods()))));
        let used = used.map(|(id, periods)| Used {
            id: id.clone(),
            periods,
        });
        let meter = self.meter.latest(review_list, inputs);
        let sighted = |it: Option<&Document>| Vec::from_iter(it.map(|it| review_list.sighting(it)));
        let sightings = [
            (FORECAST, sighted(review_list.highest(FORECAST))),
            (METER, sighted(meter)),
            (CHARGE, self.charges.used().map(|it| it.sighting).collect()),
        ];
        let set = self
            .lengthen(set, &forecasts, reader)
            .unwrap_or_else(|| set.clone());
        InForce {
            files: set.files,
            value: set.value,
            refused: BTreeMap::new(),
            misread: review_list.misread.clone(),
            used: used.collect(),
            meter: meter.map_or_else(Default::default, |it| {
                (revision(it), self.meter.rows[&it.id].clone())
            }),
            charges: self.charges.clone(),
            switches: self.switches.rows(&self.ties),
            sightings: sightings.into(),
            list_sightings: LISTS.map(|it| (it, review_list.sightings_of(it))).into(),
            awaits_verdicts: false,
            is_provisional: self.is_provisional(),
            forecasts,
        }
    }

    /// Rows past the end of the highest forecast matter only once the cycle has reached them.
    fn lengthen(
        &mut self,
        set: &Snapshot<Inputs>,
        issues: &[Issue],
        reader: Reader,
    ) -> Option<Snapshot<Inputs>> {
        let last = self.lengthened.take();
        let (inputs, (start, periods)) = (set.value.as_ref().ok()?, self.horizon.cycle?);
        (issues.last()?.periods().end < start + grid::PERIOD * periods as i32).then_some(())?;
        let ids = Vec::from_iter(issues.iter().map(|it| it.id.clone()));
        let longer = match last.filter(|it| Arc::ptr_eq(&it.0, inputs) && it.1 == ids) {
            Some(same) => same.2,
            None => {
                let mut files = set.files.clone();
                let forecast = forecasts::lengthened(issues, &files[FORECAST])?;
                files.insert(FORECAST.into(), forecast);
                let value = documents::parse(&reader, &files, set.in_force()).ok()?;
                Snapshot::of(files, Ok(value.into()))
            }
        };
        self.lengthened = Some((inputs.clone(), ids, longer.clone()));
        Some(longer)
    }

    /// Whether higher revisions make up for whatever it may have meant to say.
    fn is_passed(&self, review_list: &ReviewList, document: &Document) -> bool {
        match &*document.id.name.file {
            TIE_SWITCHES => self.switches.is_passed(document, &self.ties),
            _ => review_list.is_passed(document),
        }
    }

    fn refusals(
        &self,
        review_list: &ReviewList,
        review: Review,
        first: Option<&First>,
    ) -> BTreeMap<String, String> {
        let mut refused = review.strays.clone();
        refused.extend(first.into_iter().flat_map(|it| it.doubts.clone()));
        let unread = self.unread.iter();
        refused
            .extend(unread.filter_map(|(id, cause)| Some((id.name.file.clone(), cause.clone()?))));
        for (file, documents) in review_list.by_file.iter().filter(|it| self.reads(it.0)) {
            for document in documents {
                let name = &document.id.name;
                let cause = match review_list.verdict(document) {
                    _ if review_list.disputed.contains(name) && is_only_cut(review_list, name) => {
                        continue;
                    }
                    _ if review_list.disputed.contains(name) => format!(
                        "{name} came with two different contents: deliver it again, with a higher revision"
                    ),
                    // Without a model, all the files are refused for the fault of one.
                    Some(Verdict::Refused(cause))
                        if self.whole.set.value.as_ref().err() != Some(cause) =>
                    {
                        explain(document, cause)
                    }
                    _ => continue,
                };
                if !self.is_passed(review_list, document) {
                    let cause = match *file {
                        TIE_SWITCHES => self.switches.with_cure(cause, document, &self.ties),
                        _ => cause,
                    };
                    refused.insert((*file).into(), cause);
                }
            }
        }
        refused
    }

    fn find_spent(&self, review_list: &ReviewList, state: &InForce) -> Vec<Id> {
        let inputs = state.value.as_deref().ok();
        let mut used = BTreeSet::from_iter(state.used.iter().map(|it| &it.id));
        used.extend(
            self.charges
                .used()
                .map(|it| &it.id)
                .chain(self.switches.used()),
        );
        used.extend(self.meter.latest(review_list, inputs).map(|it| &it.id));
        let highest = review_list
            .by_file
            .keys()
            .filter_map(|it| review_list.highest(it));
        used.extend(highest.map(|it| &it.id));
        let changes = inputs.into_iter().flat_map(|inputs| {
            NAMING.map(|file| last_changes(review_list, file, inputs, review_list.now.files))
        });
        used.extend(changes.flatten().map(|it| &it.id));
        // Until then it isn't known which readings are in the future, or which are a store's.
        let knows_all = self.horizon.cycle.is_some() && inputs.is_some();
        let mut spent = Vec::new();
        for (file, documents) in &review_list.by_file {
            let may_judge = knows_all || !AGEING.contains(file);
            let mut others = Vec::new();
            for document in documents.iter().filter(|it| !used.contains(&it.id)) {
                let is_spent = match review_list.verdict(document) {
                    Some(Verdict::Accepted) => may_judge,
                    Some(Verdict::Replaced) => true,
                    None if review_list.resting.contains(&document.id) => continue,
                    _ => may_judge && self.is_passed(review_list, document),
                };
                if is_spent { &mut spent } else { &mut others }.push(document.id.clone());
            }
            let most = if may_judge {
                MOST_REFUSED
            } else {
                MOST_WAITING
            };
            spent.extend(others.drain(..others.len().saturating_sub(most)));
        }
        let unread = review_list
            .by_file
            .iter()
            .filter(|it| inputs.is_some() && !self.reads(it.0));
        let mut unread = Vec::from_iter(unread.map(|it| it.1));
        unread.sort_by_key(|all| std::cmp::Reverse(all.iter().map(|it| it.arrived).max()));
        let old = unread.into_iter().skip(MOST_UNREAD).flatten();
        spent.extend(old.map(|it| it.id.clone()));
        spent
    }

    /// From now on, large documents that can wait are left to [`Self::aside`], but for those `on_trial`.
    pub fn spare_itself(&mut self, on_trial: &[Document]) {
        self.awake = Some(on_trial.into());
    }

    /// The large documents that have to be judged on the side.
    pub fn due(&self) -> &BTreeSet<Id> {
        &self.due
    }

    /// A copy, whose next review judges these too.
    pub fn aside(&mut self, documents: &[Document]) -> Self {
        let mut copy = self.clone();
        copy.spare_itself(documents);
        for Document { id, .. } in documents {
            copy.verdicts.remove(id);
            self.due.remove(id);
        }
        copy
    }

    /// Takes the verdicts that such a copy has come to.
    pub fn adopt(&mut self, other: &Self, documents: &[Document]) {
        for Document { id, .. } in documents {
            match (self.verdicts.get(id), other.verdicts.get(id)) {
                (Some(Verdict::Accepted | Verdict::Replaced), _) | (_, None) => {}
                // It must fit the model as that is now, so the next review judges it afresh.
                (_, Some(Verdict::Accepted)) if id.name.file == FORECAST => {
                    _ = self.verdicts.remove(id)
                }
                (_, Some(verdict)) => _ = self.verdicts.insert(id.clone(), verdict.clone()),
            }
            let rows = other.meter.rows.get(id);
            self.meter
                .rows
                .extend(rows.map(|it| (id.clone(), it.clone())));
        }
        self.adopted_charges = Some(other.charges.clone());
    }

    /// Whether a network that the settings don't name will soon count as refused.
    pub fn is_impatient(&self) -> bool {
        self.unread.values().any(Option::is_none)
    }

    /// Why such a network does.
    pub fn misnaming(&self, id: &Id) -> Option<&String> {
        self.unread.get(id)?.as_ref()
    }

    /// Whether that is the name of an input.
    fn reads(&self, file: &str) -> bool {
        FIXED_NAMES.contains(&file) || self.whole.set.files.contains_key(file)
    }

    /// Whether its verdicts rest on first files that have yet to be kept.
    pub fn is_provisional(&self) -> bool {
        self.first.is_some()
    }

    pub fn has_model(&self) -> bool {
        self.whole.set.value.is_ok()
    }

    /// This process's own.
    pub fn verdict(&self, id: &Id) -> Option<&Verdict> {
        let past = || self.past.iter().rfind(|it| it.0 == *id).map(|it| &it.1);
        self.verdicts.get(id).or_else(past)
    }

    /// Whether it is refused, and no higher revision makes up for that.
    pub fn refuses(&self, id: &Id) -> bool {
        matches!(self.verdicts.get(id), Some(Verdict::Refused(_)))
            && (self.current.iter()).any(|it| it.refused.contains_key(&id.name.file))
    }

    pub fn accepted(&self) -> impl Iterator<Item = &Id> {
        let accepted = self.verdicts.iter().filter(|it| *it.1 == Verdict::Accepted);
        accepted.map(|it| it.0)
    }

    /// Those that no longer count.
    pub fn spent(&self) -> &[Id] {
        &self.spent
    }

    /// The rows of each accepted meter document that is still held.
    pub fn meter_rows(&self) -> &BTreeMap<Id, Arc<MeterRows>> {
        &self.meter.rows
    }

    /// Whether it looks newer than a higher revision that came before it, and that spoils a part of it.
    pub fn has_fallen(&self, id: &Id, holdings: &Holdings) -> bool {
        if id.name.file == CHARGE {
            return self.charges.is_overruled(id);
        }
        let highest = (self.current.iter()).find_map(|it| holdings.get(&it.forecasts.last()?.id));
        (holdings.get(id).zip(highest)).is_some_and(|it| self.forecasts.has_fallen(it.0, it.1))
    }

    /// A sender can be told of a moved reference, which a document in the folder must be let in to show.
    pub fn admit_sent(&self, before: &Self) -> Result<(), String> {
        match (&self.whole.set.value, &before.whole.set.value) {
            (Ok(new), Ok(old)) if !self.horizon.has_moved_reference => {
                succession::admit_outer_references(&self.ties, &self.horizon.points, new, old)
            }
            _ => Ok(()),
        }
    }
}

/// Each copy of an upgraded pair has its own last readings, which is no dispute.
fn disputed<'a>(
    by_file: &BTreeMap<&str, Vec<&'a Document>>,
    holdings: &Holdings,
) -> BTreeSet<&'a Name> {
    let suspects = by_file.values().flat_map(|all| {
        let open = all.iter().filter(|it| !holdings.is_accepted(&it.id));
        open.chain(all.last()).map(|it| &it.id.name)
    });
    let is_own_reading = |it: &Name| {
        [METER, CHARGE].contains(&&*it.file) && it.revision <= Revision::FIRST.amended()
    };
    (suspects.filter(|it| !is_own_reading(it) && holdings.is_disputed(it))).collect()
}

/// Whether all other bytes under that name are only the start of the accepted ones, and came before them or with them.
/// Then the accepted ones are meant, whether an upload was cut or a number was used again. The 409 still raises its alarm.
fn is_only_cut(review_list: &ReviewList, name: &Name) -> bool {
    let holdings = review_list.holdings;
    let all = holdings.of(&name.file).filter(|it| it.id.name == *name);
    let (accepted, others): (Vec<_>, Vec<_>) = all.partition(|it| holdings.is_accepted(&it.id));
    let [whole] = accepted[..] else { return false };
    others.len() + 1 == holdings.digests(name).len()
        && (others.iter()).all(|it| {
            whole.bytes.starts_with(&it.bytes) && it.arrived < whole.arrived + SENT_TOGETHER
        })
}

fn explain(document: &Document, cause: &str) -> String {
    let name = &document.id.name;
    match name.revision {
        // That is how an upgrade marks a file that was in force, and that the folder lacks.
        _ if document.bytes.is_empty() && name.revision == Revision::FIRST.amended() => format!(
            "{}: it went missing before the upgrade. Deliver it, or only its header",
            name.file
        ),
        Revision::FIRST => cause.into(),
        _ => format!("{cause} (in {name})"),
    }
}

fn is_same(one: &InForce, other: &InForce) -> bool {
    let came =
        |it: &InForce| Vec::from_iter(it.sightings.values().flatten().map(|it| it.delivered));
    let is_same_value = match (&one.value, &other.value) {
        (Ok(one), Ok(other)) => Arc::ptr_eq(one, other),
        (one, other) => one.as_ref().err() == other.as_ref().err(),
    };
    is_same_value
        && Arc::ptr_eq(&one.charges, &other.charges)
        && (&one.files, &one.used, &one.refused) == (&other.files, &other.used, &other.refused)
        && (&one.meter, &one.switches) == (&other.meter, &other.switches)
        && (one.is_provisional, &one.misread) == (other.is_provisional, &other.misread)
        && (came(one), one.awaits_verdicts) == (came(other), other.awaits_verdicts)
}
