//! Which renewal replaced which, and which are in use.
//!
//! A key's renewals form a line. A copy of the key would start a second, and only an area with a
//! standby may have two. A renewal counts once it is used, since its reply may have been lost.

use std::collections::{BTreeMap, BTreeSet};

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::outcome::require;
use crate::record::Step;
use crate::{EventKind, Ledger, Outcome, Renewed, Reply};

/// Of one certificate, for lost replies.
const UNUSED_KEPT: usize = 8;
/// How long after a restore a lost renewal with no endorsement may first be shown.
const TOLERATED_FOR: SignedDuration = SignedDuration::from_hours(30 * 24);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Certify {
    /// A replica has signed this in place of that renewal, or of the authority's certificate.
    Renew(Descendant, Option<Digest>),
    /// A caller has shown it.
    Use(Descendant),
    /// The same for one that a restore lost, and that its holder's first key has endorsed.
    Recall(Descendant),
    /// Only its signer vouches for it, as for a client of 0.4.0. It never counts as recorded.
    Tolerate(Descendant),
    /// A caller has shown a certificate whose date of issue is still to come.
    NoteEarly { identity: String, serial: String },
    /// Nobody uses these ends of lines any more, so they make room for this renewal.
    EndLines(Renewed, Vec<Digest>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Descendant {
    pub renewed: Renewed,
    /// That of the authority's certificate.
    pub life: SignedDuration,
    /// The log's. It is the second at which the cluster was formed, restored or overridden, or earlier.
    pub era: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineages {
    by_serial: BTreeMap<String, Lineage>,
    /// The latest era, and the time before which renewals may have gone unrecorded.
    gap: Option<(u64, Timestamp)>,
    tolerated: BTreeSet<Digest>,
    /// By identity, the serial numbers that a revocation by date could miss.
    early: BTreeMap<String, BTreeSet<String>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Lineage {
    links: Vec<Link>,
    has_had_standby: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Link {
    digest: Digest,
    replaces: Option<Digest>,
    expires: Timestamp,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Stage {
    Unused,
    /// The end of a line.
    Last,
    /// It was replaced, or another took its place first. It lasts, but its renewal starts a new line.
    Spare,
}

impl Lineage {
    /// A line that is long overdue for renewal has lost its holder.
    fn has_room_after(&self, parent: Option<Digest>, life: SignedDuration, now: Timestamp) -> bool {
        let is_live =
            |it: &&Link| it.stage == Stage::Last && it.expires.duration_since(now) > life / 4;
        let others = self
            .links
            .iter()
            .filter(is_live)
            .filter(|it| Some(it.digest) != parent);
        others.count() <= usize::from(self.has_had_standby)
    }

    fn add(&mut self, renewed: &Renewed, replaces: Option<Digest>) {
        let is_rival = |it: &Link| it.stage == Stage::Unused && it.replaces == replaces;
        if self.links.iter().filter(|it| is_rival(it)).count() >= UNUSED_KEPT
            && let Some(oldest) = self.links.iter().position(is_rival)
        {
            self.links.remove(oldest);
        }
        self.links.push(Link {
            digest: renewed.digest,
            replaces,
            expires: renewed.expires,
            stage: Stage::Unused,
        });
    }

    fn find(&self, digest: Digest) -> Option<Link> {
        self.links.iter().copied().find(|it| it.digest == digest)
    }

    fn begin_use(&mut self, used: &Descendant, now: Timestamp) {
        let digest = used.renewed.digest;
        let parent = self.find(digest).and_then(|it| it.replaces);
        let has_room = self.has_room_after(parent, used.life, now);
        for link in &mut self.links {
            if link.digest == digest && has_room {
                link.stage = Stage::Last;
            } else if link.digest == digest || Some(link.digest) == parent {
                link.stage = Stage::Spare;
            }
        }
    }
}

impl Lineages {
    pub(crate) fn digests(&self) -> impl Iterator<Item = Digest> {
        self.by_serial
            .values()
            .flat_map(|it| &it.links)
            .map(|it| it.digest)
    }

    fn find(&self, serial: &str, digest: Digest) -> Option<Link> {
        self.by_serial.get(serial)?.find(digest)
    }
}

impl Ledger {
    pub fn is_in_use(&self, serial: &str, renewal: Digest) -> bool {
        (self.lineages.find(serial, renewal)).is_some_and(|it| it.stage != Stage::Unused)
    }

    pub fn has_renewal(&self, serial: &str, digest: Digest) -> bool {
        self.lineages.find(serial, digest).is_some()
            || (self.renewals.get(serial).into_iter().flatten()).any(|it| it.0 == digest)
    }

    /// Whether a restore, or an earlier release, may have dropped the record of it.
    pub fn may_have_lost(&self, renewal: &Descendant, now: Timestamp) -> bool {
        let gap = self.gap(renewal.era, now);
        renewal.renewed.expires.duration_since(gap) <= renewal.life
    }

    pub fn may_tolerate(&self, renewal: &Descendant, now: Timestamp) -> bool {
        let gap = self.gap(renewal.era, now);
        self.may_have_lost(renewal, now) && now.duration_since(gap) < TOLERATED_FOR
    }

    /// The ends of the lines, if they leave no room for this renewal.
    pub fn lines_in_the_way(
        &self,
        new: &Descendant,
        replaces: Option<Digest>,
        now: Timestamp,
    ) -> Vec<Digest> {
        let lineage = self.lineage_of(&new.renewed, now);
        let is_full = !lineage.has_room_after(replaces, new.life, now);
        let ends = lineage
            .links
            .iter()
            .filter(|it| is_full && it.stage == Stage::Last);
        ends.map(|it| it.digest).collect()
    }

    pub fn tolerates(&self, renewal: Digest) -> bool {
        self.lineages.tolerated.contains(&renewal)
    }

    pub fn early_certificates(&self, identity: &str) -> impl Iterator<Item = &String> {
        self.lineages.early.get(identity).into_iter().flatten()
    }

    fn gap(&self, era: u64, now: Timestamp) -> Timestamp {
        match self.lineages.gap {
            Some((known, gap)) if era <= known => gap,
            None if self.renewals.is_empty() => {
                Timestamp::from_second(era as i64).map_or(now, |it| it.min(now))
            }
            _ => now,
        }
    }

    pub(crate) fn certify(&mut self, command: Certify, step: &mut Step) -> Outcome {
        match command {
            Certify::Renew(new, replaces) => self.renew_in_line(&new, replaces, step),
            Certify::Use(used) => self.note_use(&used, false, step),
            Certify::Recall(used) => self.note_use(&used, true, step),
            Certify::Tolerate(used) => self.tolerate(&used, step),
            Certify::EndLines(renewed, ends) => self.end_lines(&renewed, &ends, step),
            Certify::NoteEarly { identity, serial } => {
                self.lineages
                    .early
                    .entry(identity)
                    .or_default()
                    .insert(serial);
                Ok(Reply::Done)
            }
        }
    }

    fn renew_in_line(
        &mut self,
        new: &Descendant,
        replaces: Option<Digest>,
        step: &mut Step,
    ) -> Outcome {
        let renewed = &new.renewed;
        self.check_certificate(&renewed.signer)?;
        let mut lineage = self.lineage_of(renewed, step.at);
        if lineage.find(renewed.digest).is_some() {
            return Ok(Reply::Repeat);
        }
        require!(
            lineage.has_room_after(replaces, new.life, step.at),
            Overtaken,
            "another copy of the keys of {} has renewed them: have a new certificate signed for this \
             one, and revoke {} if no such copy should exist",
            renewed.identity,
            renewed.serial
        );
        lineage.add(renewed, replaces);
        renewed.announce(step);
        self.keep_lineage(new, lineage, step)
    }

    fn end_lines(&mut self, new: &Renewed, ends: &[Digest], step: &mut Step) -> Outcome {
        let lineage = self.lineages.by_serial.get_mut(&new.serial);
        let links = lineage.into_iter().flat_map(|it| &mut it.links);
        (links.filter(|it| ends.contains(&it.digest))).for_each(|it| it.stage = Stage::Spare);
        let detail = format!(
            "an older copy of the keys of {} takes the place of a silent one: revoke it, unless it was restored",
            new.identity
        );
        new.tell(step, EventKind::Alarm, detail);
        Ok(Reply::Done)
    }

    fn tolerate(&mut self, used: &Descendant, step: &mut Step) -> Outcome {
        let (renewed, all) = (&used.renewed, &mut self.lineages.tolerated);
        if all.insert(renewed.digest) {
            let detail = format!(
                "{} has a renewed certificate that is not on record: give it a new one before any replica is rotated or replaced",
                renewed.identity
            );
            renewed.tell(step, EventKind::Alarm, detail);
        }
        self.keep_lineage(used, self.lineage_of(renewed, step.at), step)
    }

    fn note_use(&mut self, used: &Descendant, is_endorsed: bool, step: &mut Step) -> Outcome {
        let renewed @ Renewed { serial, digest, .. } = &used.renewed;
        if self.is_in_use(serial, *digest) {
            return Ok(Reply::Repeat);
        }
        if !self.has_renewal(serial, *digest) {
            require!(
                is_endorsed && self.may_have_lost(used, step.at),
                Revoked,
                "this renewal of certificate {serial} is not on record"
            );
            renewed.announce(step);
        }
        let mut lineage = self.lineage_of(renewed, step.at);
        if lineage.find(*digest).is_none() {
            lineage.add(renewed, None);
        }
        lineage.begin_use(used, step.at);
        self.keep_lineage(used, lineage, step)
    }

    /// A copy, since a refusal must change nothing.
    fn lineage_of(&self, renewed: &Renewed, now: Timestamp) -> Lineage {
        let mut lineage = self
            .lineages
            .by_serial
            .get(&renewed.serial)
            .cloned()
            .unwrap_or_default();
        // The cycle's start must agree too, so one replica's wrong clock forgets nothing.
        let now = (self.cycle.as_ref().map(|cycle| cycle.start)).min(Some(now));
        lineage.links.retain(|it| Some(it.expires) >= now);
        let own = renewed.identity.strip_prefix("area:");
        lineage.has_had_standby |= self
            .roll()
            .any(|(area, _, it)| Some(&area[..]) == own && it.has_standby);
        lineage
    }

    fn keep_lineage(&mut self, of: &Descendant, lineage: Lineage, step: &Step) -> Outcome {
        let gap = Some((of.era, self.gap(of.era, step.at)));
        let lineages = &mut self.lineages;
        lineages.gap = lineages.gap.max(gap);
        lineages
            .by_serial
            .insert(of.renewed.serial.clone(), lineage);
        Ok(Reply::Done)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Command, Entry};

    const DAY: i64 = 24 * 3600;

    fn day(day: i64) -> Timestamp {
        Timestamp::from_second(day * DAY).unwrap()
    }

    /// It lasts 100 days, in a cluster that was formed or restored on day 10.
    fn signed(name: &str, on: i64) -> Descendant {
        Descendant {
            renewed: Renewed {
                identity: "scheduler:s".into(),
                serial: "1".into(),
                digest: Digest::of(name.as_bytes()),
                expires: day(on + 100),
                signer: "2".into(),
            },
            life: SignedDuration::from_secs(100 * DAY),
            era: 10 * DAY as u64,
        }
    }

    fn takes(ledger: &mut Ledger, on: i64, command: Certify) -> bool {
        let entry = Entry::new(day(on), Command::Certify(command));
        ledger.apply(entry, &mut Vec::new()).is_ok()
    }

    fn renews(ledger: &mut Ledger, on: i64, old: Option<&str>, new: &str) -> bool {
        let old = old.map(|it| Digest::of(it.as_bytes()));
        takes(ledger, on, Certify::Renew(signed(new, on), old))
    }

    #[test]
    fn a_lost_reply_can_be_asked_for_again_but_a_copied_key_starts_no_second_line() {
        let ledger = &mut Ledger::default();
        assert!(renews(ledger, 50, None, "held back") && renews(ledger, 50, None, "own"));
        assert!(takes(ledger, 50, Certify::Use(signed("own", 50))));
        assert!(!renews(ledger, 51, None, "copy"));
        assert!(takes(ledger, 52, Certify::Use(signed("held back", 50))));
        assert!(!renews(ledger, 100, Some("held back"), "copy"));
        assert!(renews(ledger, 100, Some("own"), "next"));
    }

    #[test]
    fn a_standbys_failed_renewals_push_out_none_that_is_in_use() {
        let ledger = &mut Ledger::default();
        assert!(renews(ledger, 50, None, "active"));
        assert!(takes(ledger, 50, Certify::Use(signed("active", 50))));
        (ledger.lineages.by_serial.values_mut()).for_each(|it| it.has_had_standby = true);
        assert!((0..40).all(|count| renews(ledger, 51, None, &count.to_string())));
        assert!(ledger.renewals().any(|it| it == Digest::of(b"active")));
        assert_eq!(ledger.renewals().count(), 1 + UNUSED_KEPT);
    }

    #[test]
    fn an_unrecorded_renewal_is_taken_in_only_if_endorsed_and_from_before_a_restore() {
        for (signed_on, shown_on, is_tolerated) in [(9, 11, true), (11, 12, false), (9, 41, false)]
        {
            let (ledger, used) = (&mut Ledger::default(), signed("lost", signed_on));
            assert_eq!(ledger.may_tolerate(&used, day(shown_on)), is_tolerated);
            assert!(takes(ledger, shown_on, Certify::Tolerate(used.clone())));
            assert!(!takes(ledger, shown_on, Certify::Use(used.clone())));
            assert_eq!(ledger.renewals().count(), 0);
            assert_eq!(
                takes(ledger, shown_on, Certify::Recall(used)),
                signed_on < 10
            );
        }
    }
}
