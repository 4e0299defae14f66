//! Which copy of an area to go by, for how long, and what time it is there.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use station::telecontrol::{Mandate, Picture};

/// How long an answer counts, from when it was asked for. So one that was held up on its way, or while
/// the gateway was paused, vouches for nothing.
pub const LEASE: Duration = Duration::from_secs(3);

/// A copy that reaches the registry is confirmed every 10 s.
const CONFIRMED_FOR: Duration = Duration::from_secs(15);

/// One copy's answer.
#[derive(Clone)]
pub struct Sight {
    pub copy: usize,
    pub picture: Arc<Picture>,
    /// When the request was sent, and when it came by the area's clock.
    pub asked: (Instant, Timestamp),
    pub mandate: Option<Mandate<Instant>>,
}

impl Sight {
    /// Whether the registry has just had this copy as the active one, and well after it last had the `other`.
    /// A higher number of the other's is then from before a restore.
    fn outdates(&self, other: &Self, now: Instant) -> bool {
        let last = |it: Mandate<Instant>| it.confirmed.map_or(it.claimed, |at| at.max(it.claimed));
        let own = self.mandate.filter(|it| now < last(*it) + CONFIRMED_FOR);
        own.is_some_and(|own| {
            (other.mandate).is_none_or(|it| Some(last(it) + LEASE) < own.confirmed)
        })
    }
}

#[derive(Clone)]
enum Contact {
    Untried,
    Lost,
    Seen(Sight),
}

pub struct Copies {
    contacts: Vec<Contact>,
    /// The highest incarnation seen since any restore of the registry. A copy that is cut off goes on under a lower one.
    pub highest: u64,
    /// It had been given out by then.
    highest_at: Instant,
    /// The last sight of the copy that is handing over. Its files stand until its successor has written its
    /// own, and so does this, within its lease.
    bridge: Option<Sight>,
    /// The last `asked` of an active copy.
    clock: (Instant, Timestamp),
    /// Until then, it goes by this machine's clock.
    pub has_told_time: bool,
}

impl Copies {
    pub fn new(count: usize, highest: u64, clock: (Instant, Timestamp)) -> Self {
        Self {
            contacts: vec![Contact::Untried; count],
            highest: if count > 1 { highest } else { 0 },
            highest_at: clock.0,
            bridge: None,
            clock,
            has_told_time: false,
        }
    }

    /// `None` says that the copy didn't answer.
    pub fn see(&mut self, copy: usize, sight: Option<Sight>, now: Instant) {
        self.mend_bridge(copy, sight.as_ref(), now);
        self.contacts[copy] = sight.clone().map_or(Contact::Lost, Contact::Seen);
        // A lone copy's number may fall, after a restore of the registry. So may that of one of several, if
        // the registry has since confirmed it.
        if let Some(sight) =
            sight.filter(|it| self.contacts.len() > 1 && !self.is_outdated(it, now))
            && let Some(own) = sight.picture.incarnation
            && (own > self.highest
                || own < self.highest
                    && sight.mandate.and_then(|it| it.confirmed) > Some(self.highest_at))
        {
            (self.highest, self.highest_at) = (own, now);
        }
        if let Some(active) = self.active(now) {
            (self.clock, self.has_told_time) = (active.asked, true);
        }
    }

    fn is_outdated(&self, sight: &Sight, now: Instant) -> bool {
        let outdates = |it: &Contact| matches!(it, Contact::Seen(it) if it.outdates(sight, now));
        self.contacts.iter().any(outdates)
    }

    fn mend_bridge(&mut self, copy: usize, sight: Option<&Sight>, now: Instant) {
        let is_ready = |it: &&Sight| !it.picture.is_changing_hands;
        match (sight, &mut self.bridge) {
            (Some(new), _) if new.picture.is_changing_hands => {
                let last = self.active(now).filter(is_ready).cloned();
                self.bridge = last.or(self.bridge.take());
            }
            (Some(new), Some(old))
                if (copy, new.picture.incarnation) == (old.copy, old.picture.incarnation) =>
            {
                old.picture = new.picture.clone();
            }
            (_, Some(old)) if copy == old.copy => self.bridge = None,
            (Some(new), Some(old)) if new.picture.incarnation > old.picture.incarnation => {
                self.bridge = None
            }
            _ => {}
        }
    }

    /// The copy whose outputs the masters get.
    pub fn shown(&self, now: Instant) -> Option<&Sight> {
        let (active, bridge) = (self.active(now), self.bridge.as_ref());
        let ready = active.filter(|it| !it.picture.is_changing_hands);
        (ready.or(bridge.filter(|it| now < it.asked.0 + LEASE))).or(active)
    }

    /// The one that is sent the readings.
    pub fn active(&self, now: Instant) -> Option<&Sight> {
        let mut found = None;
        for contact in &self.contacts {
            match contact {
                // It may have a higher number.
                Contact::Untried => return None,
                Contact::Seen(sight)
                    if sight.picture.incarnation >= Some(self.highest)
                        && now < sight.asked.0 + LEASE
                        && !self.is_outdated(sight, now) =>
                {
                    found = found.or(Some(sight));
                }
                _ => {}
            }
        }
        found
    }

    /// Never behind the area's own clock, and ahead only by the time that a request took to get there.
    pub fn time(&self, now: Instant) -> Timestamp {
        self.clock.1 + now.saturating_duration_since(self.clock.0)
    }
}

#[test]
fn a_handover_is_bridged_until_either_copy_has_changed_its_files() {
    let start = Instant::now();
    let show = |steps: &[(usize, Option<u64>, bool)], later| {
        let mut copies = Copies::new(2, 0, (start, Timestamp::UNIX_EPOCH));
        for &(copy, incarnation, is_changing_hands) in
            [(0, Some(1), false), (1, None, false)].iter().chain(steps)
        {
            let picture = Arc::new(Picture {
                incarnation,
                is_changing_hands,
                ..Picture::default()
            });
            let asked = (start, Timestamp::UNIX_EPOCH);
            copies.see(
                copy,
                Some(Sight {
                    copy,
                    picture,
                    asked,
                    mandate: None,
                }),
                start,
            );
        }
        copies
            .shown(start + later)
            .and_then(|it| it.picture.incarnation)
    };
    let (displaced, claimed, now) = ((0, None, true), (1, Some(2), true), Duration::ZERO);
    assert_eq!(show(&[displaced, claimed], now), Some(1));
    assert_eq!(
        show(&[claimed, (0, Some(1), false), displaced], now),
        Some(1)
    );
    assert_eq!(show(&[displaced], LEASE), None);
    assert_eq!(show(&[displaced, (0, None, false)], now), None);
    assert_eq!(
        show(&[displaced, claimed, (1, Some(2), false)], now),
        Some(2)
    );
    assert_eq!(
        show(&[displaced, (1, Some(2), false), (1, None, false)], now),
        None
    );
}
