//! All that the gateway knows. It does no I/O and reads no clock.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use grid::PERIOD;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use station::telecontrol::{DevicePoint, Masters, Picture};
use tokio::sync::Notify;

use crate::Config;
use crate::attendance::Attendance;
use crate::copies::{Copies, LEASE};
use crate::courier::{Courier, Parcel};
use crate::gauge::{Feed, Gauge, Rules};
use crate::image::Image;
use crate::memory::Memory;
use crate::points::{Input, Order, Output, Point, Points, Signal};
use crate::view::View;
use crate::wire::asdu::Object;

/// The longest that an area's outputs go without a look.
const REVIEW: Duration = Duration::from_millis(500);
/// An area withdraws outputs that new input has made wrong within this time.
const RECHECK: Duration = Duration::from_secs(3);

/// Names a period: its incarnation, its cycle and its start.
type PeriodKey = Option<(Option<u64>, u64, Timestamp)>;

pub struct Area {
    pub id: String,
    pub copies: Copies,
    pub courier: Courier,
    /// Tells its deliveries to look again.
    pub bell: Arc<Notify>,
    /// Says that a point may have moved, or been taken.
    pub memory_bell: Arc<Notify>,
    /// Until when the image is true of it, if nothing happens.
    good_until: Instant,
    misinformed_until: Instant,
    /// Whether the masters are shown whatever outputs it has.
    is_relayed: bool,
    /// What the image's orders were taken from.
    picture: Option<Arc<Picture>>,
    periods: [PeriodKey; 2],
    pub complaint: Option<String>,
    /// The devices whose outputs have a row in the points file, unless no setpoint or output is used.
    commanded: Option<HashSet<String>>,
}

pub struct Hub {
    pub areas: Vec<Area>,
    pub zone: TimeZone,
    pub tags_answers: bool,
    /// The stations to interrogate, since a new copy may have missed a move and wait for every state.
    pub wanted: HashSet<u16>,
    /// Those of them that a main link has taken up, for the spare one.
    pub wanted_of_spare: HashSet<u16>,
    /// The stations of which the main link has long lacked some point.
    pub lacking: HashSet<u16>,
    /// The stations to which a spare link is started.
    pub spared: HashSet<u16>,
    /// Those whose spare link has yet to learn that it is now the main one.
    pub promoted: HashSet<u16>,
    pub attendance: Attendance,
    /// As [`Masters::points_file`].
    points_file: String,
    image: Image,
    /// Each input's area and gauge, by its station and address.
    inputs: HashMap<(u16, u32), (usize, usize)>,
}

#[derive(Clone)]
pub struct Shared(Arc<Mutex<Hub>>);

impl Shared {
    pub fn lock(&self) -> MutexGuard<'_, Hub> {
        self.0.lock().expect("a panic ends the gateway")
    }
}

impl Area {
    pub fn is_online(&self) -> bool {
        self.picture.is_some()
    }

    /// Names a device that the other outputs count on, and that no master can be told of.
    fn lacks_point(&self, picture: &Picture) -> Option<String> {
        let commanded = self.commanded.as_ref()?;
        let mut devices = picture.periods.iter().flat_map(|it| &it.devices);
        let id = devices.find(|it| !commanded.contains(*it))?;
        Some(format!(
            "device {id:?} has outputs and no point: run --draft, and restart the gateway"
        ))
    }

    pub fn memory(&self, now: Instant) -> Memory {
        self.courier.memory((now, self.copies.time(now)))
    }

    /// The next delivery, and the copy that gets it.
    pub fn due(&mut self, now: Instant) -> Option<(usize, Parcel)> {
        (self.courier).sample((now, self.copies.time(now)), self.copies.has_told_time);
        let (sight, time) = (self.copies.active(now)?, self.copies.time(now));
        Some((sight.copy, self.courier.due(&sight.picture, time, now)?))
    }
}

/// Those that a new network could give to another device. An id with no colon is the operator's own.
fn device_points(points: &[&Point]) -> Vec<DevicePoint> {
    let mut lowest = BTreeMap::new();
    for point in points.iter().filter(|it| it.name.contains(':')) {
        let is_input = point.signal.is_input();
        if point.signal == Signal::In(Input::Charge) || !is_input && point.signal.needs_name() {
            let address = (point.station, point.address);
            let known = lowest.entry((&point.name, is_input)).or_insert(address);
            *known = address.min(*known);
        }
    }
    let point = |((id, is_input), address): ((&String, _), _)| DevicePoint {
        id: id.clone(),
        is_input,
        address,
    };
    lowest.into_iter().map(point).collect()
}

impl Hub {
    /// `name` tells it from its areas' other gateways.
    pub fn share(
        config: &Config,
        [name, points_file]: [&str; 2],
        points: &Points,
        copies: impl Fn(&str) -> Copies,
        (now, time): (Instant, Timestamp),
    ) -> Result<Shared> {
        let rules = Rules {
            zone: config.zone()?,
            max_age: SignedDuration::from_secs(config.max_age_s.into()),
        };
        let mut by_area = BTreeMap::<_, Vec<_>>::new();
        for point in points.used() {
            by_area.entry(&point.area).or_default().push(point);
        }
        let mut commanded = HashMap::<_, (bool, HashSet<_>)>::new();
        for point in &points.all {
            if let Signal::Out(Output::Order { order, .. }) = point.signal {
                let (is_used, devices) = commanded.entry(&point.area).or_default();
                let is_device = matches!(order, Order::Device { .. });
                *is_used |= point.is_used && (is_device || matches!(order, Order::Setpoint { .. }));
                devices.extend(is_device.then(|| point.name.clone()));
            }
        }
        let (mut areas, mut inputs, mut numbered) = (Vec::new(), HashMap::new(), Vec::new());
        let all = &points.all;
        for (number, (id, points)) in by_area.into_iter().enumerate() {
            let own = points.iter().filter(|it| it.signal.is_input());
            for (place, point) in own.clone().enumerate() {
                inputs.insert((point.station, point.address), (number, place));
            }
            let gauges = own.map(|&it| Gauge::new(it.clone())).collect();
            let unused = all.iter().filter(|it| it.area == *id && !it.is_used);
            let mut courier = Courier::new(name, gauges, rules.clone(), config);
            courier.dropped = unused.filter_map(Point::id).collect();
            courier.devices = device_points(&points);
            areas.push(Area {
                id: id.clone(),
                copies: copies(id),
                courier,
                bell: Arc::default(),
                memory_bell: Arc::default(),
                good_until: now,
                misinformed_until: now,
                is_relayed: false,
                picture: None,
                periods: [None; 2],
                complaint: None,
                commanded: commanded.remove(id).filter(|it| it.0).map(|it| it.1),
            });
            numbered.extend(points.into_iter().map(|it| (number, it)));
        }
        Ok(Shared(Arc::new(Mutex::new(Self {
            areas,
            zone: rules.zone,
            tags_answers: config.tag_answers,
            wanted: HashSet::new(),
            wanted_of_spare: HashSet::new(),
            lacking: HashSet::new(),
            spared: HashSet::new(),
            promoted: HashSet::new(),
            points_file: points_file.into(),
            attendance: Attendance::default(),
            image: Image::new(numbered.into_iter(), time),
            inputs,
        }))))
    }

    /// The only way to the image, so nobody can read a value that has lapsed.
    pub fn image(&mut self, now: Instant) -> &mut Image {
        for area in 0..self.areas.len() {
            if now >= self.areas[area].good_until {
                self.review(area, now);
            }
        }
        &mut self.image
    }

    pub fn masters(&mut self, area: usize, now: Instant) -> Masters {
        let (is_linked, silent_for) = self.attendance.report(now);
        let area = &self.areas[area];
        Masters {
            gateway: area.courier.gateway.clone(),
            points_file: self.points_file.clone(),
            has_outputs: area.commanded.is_some(),
            is_linked: is_linked && area.is_relayed,
            silent_for,
        }
    }

    pub fn dismiss(&mut self, master: u64) {
        self.image.dismiss(master);
        self.attendance.dismiss(master);
    }

    /// Brings the image up to what is known of an area.
    pub fn review(&mut self, number: usize, now: Instant) {
        let area = &mut self.areas[number];
        let (sight, time) = (area.copies.shown(now), area.copies.time(now));
        let picture = sight.map(|it| it.picture.clone());
        let lack = picture.as_ref().and_then(|it| area.lacks_point(it));
        let (lacks_point, complaint) = (lack.is_some(), area.courier.complaint(time));
        if area.courier.is_misinformed(time) {
            area.misinformed_until = now + RECHECK;
        }
        let view = View {
            picture: picture.as_deref(),
            time,
            has_bad_input: complaint.is_some(),
            is_misinformed: now < area.misinformed_until,
            lacks_point,
        };
        area.is_relayed = view.relayed().is_some();
        let complaint = lack.or(complaint);
        let incarnation = view.picture.and_then(|it| it.incarnation);
        let key = |next| {
            view.period(next)
                .map(|it| (incarnation, it.cycle, it.start))
        };
        let periods = [false, true].map(key);
        let is_new = [0, 1].map(|it| periods[it] != area.periods[it]);
        let is_same = picture.as_ref().map(Arc::as_ptr) == area.picture.as_ref().map(Arc::as_ptr);
        self.image.show_status(number, &view);
        if !is_same || is_new.contains(&true) {
            self.image.show_orders(number, &view, is_new);
            area.bell.notify_one();
        }

        self.wanted.extend(area.courier.unconfirmed.drain(..));
        let id = &area.id;
        match incarnation {
            same if same == area.picture.as_ref().and_then(|it| it.incarnation) => {}
            Some(incarnation) => {
                tracing::info!(area = id, incarnation, "it is online");
                let points = area.courier.gauges.iter().map(|it| &it.point);
                let states = points.filter(|it| it.signal.is_state());
                self.wanted.extend(states.map(|it| it.station));
            }
            None => tracing::warn!(area = id, "it is offline, so its outputs are invalid"),
        }
        match &complaint {
            same if *same == area.complaint => {}
            Some(text) => tracing::warn!(area = id, "{text}"),
            None => tracing::info!(area = id, "its inputs are good"),
        }

        let starts = view
            .picture
            .iter()
            .flat_map(|it| &it.periods)
            .map(|it| it.start);
        let edges = starts.flat_map(|it| [it - PERIOD, it, it + PERIOD]);
        let waits = edges
            .filter(|it| *it > time)
            .map(|it| it.duration_since(time).unsigned_abs());
        let lapse = sight.map_or(now + REVIEW, |it| it.asked.0 + LEASE);
        area.good_until = lapse.min(now + waits.fold(REVIEW, Duration::min));
        (area.picture, area.periods, area.complaint) = (picture, periods, complaint);
    }

    /// As [`Gauge::take_from`]. A point that isn't mapped is ignored.
    pub fn take(
        &mut self,
        (feed, station): (Feed, u16),
        object: Object,
        is_asked: bool,
        now: Instant,
    ) -> bool {
        let Some(&(area, gauge)) = self.inputs.get(&(station, object.address)) else {
            return false;
        };
        let Area {
            copies,
            courier,
            bell,
            memory_bell,
            ..
        } = &mut self.areas[area];
        let time = copies.time(now);
        let time = time.round(jiff::Unit::Millisecond).unwrap_or(time);
        bell.notify_one();
        let gauge = &mut courier.gauges[gauge];
        let changes = gauge.changes;
        let must_ask = gauge.take_from(feed, (object, is_asked), (now, time), &courier.rules);
        if gauge.changes != changes && gauge.point.signal.is_state() {
            memory_bell.notify_one();
        }
        // The main link's answer counts above the spare one's.
        (self.wanted).extend((must_ask && feed == Feed::Spare).then_some(station));
        must_ask
    }

    /// Whether it has a good value of this point from that link.
    pub fn believes(&self, (feed, station): (Feed, u16), address: u32, now: Instant) -> bool {
        (self.inputs.get(&(station, address))).is_some_and(|&(area, gauge)| {
            let Area {
                copies, courier, ..
            } = &self.areas[area];
            let gauge = &courier.gauges[gauge];
            gauge.feed == feed && gauge.reading(copies.time(now), &courier.rules).is_ok()
        })
    }

    /// Those of these stations with a point of which the main link gives no good value.
    pub fn lacks(&self, stations: &[u16], now: Instant) -> HashSet<u16> {
        let own = self.inputs.keys().filter(|it| stations.contains(&it.0));
        let lacking = own.filter(|it| !self.believes((Feed::Main, it.0), it.1, now));
        lacking.map(|it| it.0).collect()
    }

    /// What was just taken may have waited since `since`.
    pub fn backdate(&mut self, station: u16, address: u32, since: Instant) {
        if let Some(&(area, gauge)) = self.inputs.get(&(station, address)) {
            self.areas[area].courier.gauges[gauge].backdate(since);
        }
    }

    /// That link to these stations is down.
    pub fn lose(&mut self, feed: Feed, stations: &[u16]) {
        self.doubt(feed, stations);
        match feed {
            Feed::Main => self.lacking.retain(|it| !stations.contains(it)),
            Feed::Spare => self.spared.retain(|it| !stations.contains(it)),
        }
    }

    /// The main link is down. Returns whether a spare one is started, which then takes its place.
    pub fn promote_spare(&mut self, stations: &[u16]) -> bool {
        if !stations.iter().any(|it| self.spared.contains(it)) {
            return false;
        }
        let gauges = self.areas.iter_mut().flat_map(|it| &mut it.courier.gauges);
        for gauge in gauges.filter(|it| stations.contains(&it.point.station)) {
            gauge.feed = Feed::Main;
        }
        self.spared.retain(|it| !stations.contains(it));
        self.promoted.extend(stations);
        self.wanted.extend(stations);
        true
    }

    /// The main link has left an interrogation unanswered. If the spare one's start has stopped it, its values are stale.
    pub fn note_silence(&mut self, station: u16) {
        if self.spared.contains(&station) {
            self.doubt(Feed::Main, &[station]);
            self.wanted_of_spare.insert(station);
        }
    }

    fn doubt(&mut self, feed: Feed, stations: &[u16]) {
        let gauges = self.areas.iter_mut().flat_map(|it| &mut it.courier.gauges);
        let own = gauges.filter(|it| it.feed == feed && stations.contains(&it.point.station));
        own.for_each(Gauge::lose);
    }
}
