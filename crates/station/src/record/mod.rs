//! All that an area remembers over a restart, besides its inputs and its proofs.
//!
//! It changes only by [`Entry`], so whoever applies the same entries has the same record. No entry
//! names a path, and only [local](Entry::is_local) ones use the machine's own clocks, so that may be another machine.

mod account;
mod arrivals;
mod control;
mod earlier;
pub mod gain;
mod gauges;
mod held;
mod journal;
mod lists;
mod orders;
mod recall;
mod retired;
mod samples;
mod units;
mod wiring;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use agent::{MeterRows, Setting};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::Digest;

pub use account::{Account, Projection, Unseen};
pub use arrivals::{Aged, Arrivals};
pub use control::{Carriers, Control};
use gain::Gains;
pub use gauges::{Gauges, Source};
pub use held::{Held, HeldEnergies};
pub use journal::Journal;
pub use lists::awaited_lists;
pub use orders::{Duty, Orders, Schedule};
pub use recall::{Model, Recall};
pub use samples::{ChargeSamples, Samples};
pub use wiring::Wiring;

use super::clock::Clock;
use super::inputs::Switch;
use super::inputs::figures::Figures;
use super::outputs::PeriodRows;
use super::state::Citation;
use super::telecontrol::Points;

/// By tie: its last revision, when the area first heard of that, and its feeder.
pub type News = BTreeMap<String, (u64, Timestamp, String)>;

/// By tie: its revision, and until when the outputs of the feeder before may stand.
pub type Overlaps = BTreeMap<String, (u64, Timestamp)>;

/// By who refers to a branch, and how: the element that it has always meant.
pub type Pins = BTreeMap<(String, String), grid::Identity>;

/// By file: why it counts as refused since an upgrade, and the digest of the one that stood.
pub type Refusals = BTreeMap<String, (String, Option<Digest>)>;

/// That the meter contradicts the forecast.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Contradicted {
    pub alarm: String,
    pub read_at: Timestamp,
}

/// A full summary, and what it was proved for.
#[derive(Serialize, Deserialize)]
pub struct Proved {
    pub summary: ByteBuf,
    pub digest: Digest,
    /// As in [`agent::Study::digest`].
    pub study: Digest,
    pub conditions: grid::Conditions,
    /// Those of the conditions, whose stored form lacks them.
    pub spreads: BTreeMap<String, [f64; 2]>,
}

#[derive(Clone)]
pub struct Record {
    /// The incarnation of the last process that kept it and reached the registry, or 0.
    pub writer: u64,
    /// It has every change of outputs until then. `None` if an earlier release, which kept no such
    /// time, would have believed it.
    pub until: Option<Timestamp>,
    /// When the registry last had the writer as the active copy. One that is cut off runs on, so `until`
    /// may be long after another has taken over.
    pub active: Option<Timestamp>,
    /// Oldest first. A gate closes ahead of its period, so the orders before the newest run on.
    pub orders: Vec<Arc<Orders>>,
    /// The rows that stand for each live period.
    pub told: BTreeMap<Timestamp, Arc<PeriodRows>>,
    pub account: Account,
    pub held: Held,
    pub contradicted: Option<Contradicted>,
    /// Until when outputs may have been made by a wrong clock, and so for another time left.
    pub mistimed_until: Timestamp,
    pub gauges: Arc<Gauges>,
    pub recall: Recall,
    /// Those that the registry has yet to take, in order.
    pub switches: Vec<Switch>,
    pub news: News,
    pub overlaps: Overlaps,
    pub pins: Pins,
    pub points: Arc<Points>,
    pub wiring: Arc<Wiring>,
    pub carriers: Carriers,
    pub control: Option<Control>,
    /// A cycle's start, and how many bytes of its quota are used.
    pub quota: (Timestamp, u64),
    pub refusals: Refusals,
    pub samples: Samples,
    /// What the writer last heard from the registry, and its clock. Only its own machine has this.
    pub heard: Option<Arc<(Setting, Clock)>>,
    /// What its note cited, for a start that doesn't reach the registry.
    pub cited: Vec<Citation>,
    /// Only its own machine has these, too.
    pub arrivals: Arc<Arrivals>,
    /// Whether another machine may run as the writer, or have run since: the record was copied or shipped
    /// here, or this copy has had to wait. It stays so until the registry makes this copy active.
    pub is_foreign: bool,
    /// The switches that 0.5.0 was given while it waited, and that the registry has yet to hear of.
    pub own_switches: Vec<Switch>,
    /// Only one of two copies keeps it.
    pub proved: Option<Arc<Proved>>,
    /// Those that came into the config while it was kept, so that it has missed no news of them.
    pub added_ties: BTreeSet<String>,
}

/// Variants are stored by their place, so a new one goes last.
#[derive(Clone, Serialize, Deserialize)]
pub enum Entry {
    Writer(u64),
    Until(Option<Timestamp>),
    /// They replace any for their period or a later one.
    Orders(Arc<Orders>),
    /// Drops the orders and rows of earlier periods.
    Ended(Timestamp),
    PeriodRows(Timestamp, Option<Arc<PeriodRows>>),
    /// For the rest of the period that begins at `start`.
    Booked {
        start: Timestamp,
        from: Timestamp,
        gains: Arc<Gains>,
    },
    Gaps(Vec<Range<Timestamp>>),
    /// Sums up the periods and gaps that had ended by then.
    Summed(Timestamp),
    /// What that has come to.
    LongAgo(Arc<Gains>, SignedDuration),
    /// Retired after 0.5.0, as are `Marks`, `Delivered` and `Doubts`.
    FileGauges(gauges::FileGauges),
    Figures(Figures),
    /// Retired after 0.6.0.
    UnnumberedSheets(Vec<retired::Sheet>),
    Switches(Vec<Switch>),
    Pins(Pins),
    Quota(Timestamp, u64),
    Active(Timestamp),
    Heard(Option<Arc<(Setting, Clock)>>),
    Refusals(Refusals),
    /// Forgets all but its points, own switches and arrivals. Another copy's record follows.
    Afresh,
    Foreign(bool),
    Marks(retired::Marks),
    Proved(Arc<Proved>),
    Mistimed(Timestamp),
    Points(Arc<Points>),
    Delivered(String, Option<Arc<retired::Logged>>),
    OwnSwitches(Vec<Switch>),
    News(News),
    AddedTies(BTreeSet<String>),
    Wiring(Arc<Wiring>),
    Overlaps(Overlaps),
    Carriers(Carriers),
    Control(Control),
    Doubts(retired::Doubts),
    Gauges(Arc<Gauges>),
    /// With when they came.
    MeterSamples(Arc<MeterRows>, Timestamp),
    ChargeSamples(Arc<ChargeSamples>),
    Arrivals(Arc<Arrivals>),
    Cited(Vec<Citation>),
    Sheets(Vec<Arc<recall::Sheet>>),
    /// After the period that begins then.
    Held(Timestamp, Arc<HeldEnergies>),
    Contradicted(Option<Contradicted>),
}

impl Entry {
    /// Whether it is true only of the machine that made it.
    pub fn is_local(&self) -> bool {
        use Entry::*;
        matches!(
            self,
            Heard(_) | Cited(_) | Foreign(_) | OwnSwitches(_) | Arrivals(_)
        )
    }
}

impl Default for Record {
    fn default() -> Self {
        Self {
            writer: 0,
            until: Some(Timestamp::MIN),
            active: None,
            orders: Vec::new(),
            told: BTreeMap::new(),
            account: Account::default(),
            held: Held::default(),
            contradicted: None,
            mistimed_until: Timestamp::MIN,
            gauges: Arc::default(),
            recall: Recall::default(),
            switches: Vec::new(),
            news: News::new(),
            overlaps: Overlaps::new(),
            pins: Pins::new(),
            points: Arc::default(),
            wiring: Arc::default(),
            carriers: Carriers::default(),
            control: None,
            quota: Default::default(),
            refusals: Refusals::new(),
            samples: Samples::default(),
            heard: None,
            cited: Vec::new(),
            arrivals: Arc::default(),
            is_foreign: false,
            own_switches: Vec::new(),
            proved: None,
            added_ties: BTreeSet::new(),
        }
    }
}

impl Record {
    pub fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Writer(incarnation) => self.writer = incarnation,
            Entry::Until(time) => self.until = time,
            Entry::Active(time) => self.active = Some(time),
            Entry::Orders(orders) => {
                self.orders.retain(|it| it.runs_on_beside(&orders));
                self.orders.push(orders);
            }
            Entry::Ended(start) => {
                self.orders.retain(|it| it.start >= start);
                self.told = self.told.split_off(&start);
            }
            Entry::PeriodRows(start, Some(rows)) => drop(self.told.insert(start, rows)),
            Entry::PeriodRows(start, None) => drop(self.told.remove(&start)),
            Entry::Booked { start, from, gains } => self.account.book(start, from, gains),
            Entry::Held(start, all) => self.held.set(start, all),
            Entry::Contradicted(alarm) => self.contradicted = alarm,
            Entry::Gaps(gaps) => self.account.gaps = gaps,
            Entry::Mistimed(until) => self.mistimed_until = until,
            Entry::Summed(time) => self.account.sum_up(time),
            Entry::LongAgo(gains, gaps) => self.account.long_ago = (gains, gaps),
            Entry::Gauges(gauges) => self.gauges = gauges,
            Entry::Figures(figures) => self.recall.add_figures(figures),
            Entry::UnnumberedSheets(old) => {
                (self.recall).set_sheets(old.into_iter().map(|it| Arc::new(it.into())).collect());
            }
            Entry::Sheets(sheets) => self.recall.set_sheets(sheets),
            Entry::Switches(switches) => self.switches = switches,
            Entry::News(news) => self.news = news,
            Entry::Overlaps(overlaps) => self.overlaps = overlaps,
            Entry::Pins(pins) => self.pins = pins,
            Entry::AddedTies(ties) => self.added_ties = ties,
            Entry::Points(points) => self.points = points,
            Entry::Wiring(wiring) => self.wiring = wiring,
            Entry::Carriers(carriers) => {
                self.control.take_if(|_| carriers.is_empty());
                self.carriers = carriers;
            }
            Entry::Control(control) => self.control = Some(control),
            Entry::Quota(start, used) => self.quota = (start, used),
            Entry::Heard(heard) => self.heard = heard,
            Entry::Cited(cited) => self.cited = cited,
            Entry::Arrivals(arrivals) => self.arrivals = arrivals,
            Entry::Refusals(refusals) => self.refusals = refusals,
            Entry::FileGauges(gauges) => self.gauges = Arc::new(gauges.into()),
            Entry::MeterSamples(rows, came) => self.samples.take_meter(&rows, came),
            Entry::ChargeSamples(samples) => self.samples.charges = samples,
            Entry::Marks(_) | Entry::Delivered(..) | Entry::Doubts(_) => {}
            Entry::Afresh => {
                let old = std::mem::take(self);
                self.own_switches = old.own_switches;
                (self.arrivals, self.points) = (old.arrivals, old.points);
                self.is_foreign = true;
            }
            Entry::OwnSwitches(switches) => self.own_switches = switches,
            Entry::Proved(proved) => self.proved = Some(proved),
            Entry::Foreign(is_foreign) => {
                self.is_foreign = is_foreign;
                self.heard.take_if(|_| is_foreign);
            }
        }
    }

    /// Gives the orders the evidence that they have in `pages`. It blocks.
    pub fn open_evidence(&mut self, pages: &Path) {
        for orders in &mut self.orders {
            *orders = orders.opened(pages).into();
        }
    }

    /// The fewest entries that make it. Its time goes last, so that a part of them vouches for nothing.
    pub fn entries(&self) -> Vec<Entry> {
        let mut entries = vec![
            Entry::Foreign(self.is_foreign),
            Entry::Writer(self.writer),
            Entry::News(self.news.clone()),
            Entry::Overlaps(self.overlaps.clone()),
            Entry::Pins(self.pins.clone()),
            Entry::Points(self.points.clone()),
            Entry::Wiring(self.wiring.clone()),
            Entry::Carriers(self.carriers.clone()),
            Entry::AddedTies(self.added_ties.clone()),
            Entry::Switches(self.switches.clone()),
            Entry::Quota(self.quota.0, self.quota.1),
            Entry::Mistimed(self.mistimed_until),
            Entry::Contradicted(self.contradicted.clone()),
            Entry::Gauges(self.gauges.clone()),
            Entry::Refusals(self.refusals.clone()),
            Entry::Cited(self.cited.clone()),
            Entry::Heard(self.heard.clone()),
            Entry::Arrivals(self.arrivals.clone()),
            Entry::OwnSwitches(self.own_switches.clone()),
        ];
        entries.extend(self.samples.entries().chain(self.held.entries()));
        entries.extend(self.proved.clone().map(Entry::Proved));
        entries.extend(self.orders.iter().cloned().map(Entry::Orders));
        let told = self.told.iter();
        entries.extend(told.map(|(start, rows)| Entry::PeriodRows(*start, Some(rows.clone()))));
        entries.extend(self.account.entries().chain(self.recall.entries()));
        entries.extend(self.control.map(Entry::Control));
        entries.extend(self.active.map(Entry::Active));
        entries.push(Entry::Until(self.until));
        entries
    }
}

/// The start of the period that runs at `time`, where some period starts at `other`.
pub fn period_at(time: Timestamp, other: Timestamp) -> Timestamp {
    let past = time
        .duration_since(other)
        .as_nanos()
        .rem_euclid(grid::PERIOD.as_nanos());
    time - SignedDuration::from_nanos(past as i64)
}
