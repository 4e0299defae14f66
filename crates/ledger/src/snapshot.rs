//! The ledger's stored form, and reading those that log versions 3 to 8 held.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use summary::FallbackReason;

use crate::area::Area;
use crate::owed::Owed;
use crate::{
    Cycle, Ended, Enrol, Fallback, Frozen, Inputs, InputsV7, Ledger, Report, Revoke, Settings,
    Sighting, Standing, Terms, Tie, Version,
};

/// Version 3 starts with its number of periods, which is never 0. Then comes the log's version.
const HEADER: [u8; 2] = [0, 9];

impl Ledger {
    pub fn encode(&self) -> Vec<u8> {
        let drifts = self.frozen.as_ref().map_or(Vec::new(), Frozen::drifts);
        postcard::to_extend(&(self, drifts), HEADER.to_vec()).expect("a vector accepts any bytes")
    }

    /// Also gives the bytes that follow it.
    pub fn decode(bytes: &[u8]) -> postcard::Result<(Self, &[u8])> {
        match bytes {
            [0, 4, rest @ ..] => Old::<Area, TieV4>::decode(rest),
            [0, 5, rest @ ..] => Self::decode_v5(rest),
            [0, 6, rest @ ..] => Self::decode_v6::<InputsV7>(rest),
            [0, 7, rest @ ..] => Self::decode_v7::<InputsV7>(rest),
            [0, 8, rest @ ..] => Self::decode_v8(rest).and_then(Self::take_drifts),
            [0, 9, rest @ ..] => postcard::take_from_bytes(rest).and_then(Self::take_drifts),
            [0, ..] => Err(postcard::Error::DeserializeBadEncoding),
            _ => Old::<OldArea, OldTie>::decode(bytes),
        }
    }

    /// Whether the inputs in this snapshot, and in the archive after it, are [`InputsV7`].
    pub fn lacks_revisions(snapshot: &[u8]) -> bool {
        !matches!(snapshot, [0, (8..), ..])
    }

    fn decode_v5(bytes: &[u8]) -> postcard::Result<(Self, &[u8])> {
        let (mut it, mut rest) = Old::<Area, Tie>::decode(bytes)?;
        (it.ordered, it.overruled, it.readings) = take(&mut rest)?;
        (it.revoked_identities, it.removed_ties) = take(&mut rest)?;
        Ok((it, rest))
    }

    fn decode_v6<I: Into<Inputs> + DeserializeOwned>(
        bytes: &[u8],
    ) -> postcard::Result<(Self, &[u8])> {
        let (mut it, mut rest) = Old::<Area, Tie>::decode(bytes)?;
        (it.ordered, it.overruled, it.readings) = take(&mut rest)?;
        (it.revoked_identities, it.renewals, it.removed_ties) = take(&mut rest)?;
        it.inputs = take::<I>(&mut rest)?.into();
        (it.inputs_needed, it.horizon, it.presences) = take(&mut rest)?;
        (it.accounts, it.noted_inputs) = take(&mut rest)?;
        Ok((it, rest))
    }

    fn decode_v7<I: Into<Inputs> + DeserializeOwned>(
        bytes: &[u8],
    ) -> postcard::Result<(Self, &[u8])> {
        let (mut it, mut rest) = Self::decode_v6::<I>(bytes)?;
        (it.meters, it.minor_refreezes, it.lineages) = take(&mut rest)?;
        (it.calendar, it.revocation_reaches, it.unconfirmed_ties) = take(&mut rest)?;
        Ok((it, rest))
    }

    fn decode_v8(bytes: &[u8]) -> postcard::Result<(Self, &[u8])> {
        let (mut it, mut rest) = Self::decode_v7::<Inputs>(bytes)?;
        (it.meter_revisions, it.confirmed_leaps, it.repeated_switches) = take(&mut rest)?;
        Ok((it, rest))
    }

    fn take_drifts((mut it, mut rest): (Self, &[u8])) -> postcard::Result<(Self, &[u8])> {
        let drifts = take(&mut rest)?;
        it.frozen = it.frozen.map(|it| it.with_drifts(drifts));
        Ok((it, rest))
    }
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> postcard::Result<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes)?;
    Ok(value)
}

#[derive(Deserialize)]
struct Old<A, T> {
    settings: Settings,
    cycle: Option<Cycle>,
    frozen: Option<Frozen>,
    last_ended: Option<Ended>,
    areas: BTreeMap<String, A>,
    ties: BTreeMap<String, T>,
    revoked: BTreeMap<String, Revoke>,
    revision: u64,
    cycle_revision: u64,
}

#[derive(Deserialize)]
struct OldArea {
    operator: String,
    standing: Standing,
    terms: Terms,
    fallback: Fallback,
    ties: BTreeSet<String>,
    ties_revision: u64,
    incarnation: u64,
    start_token: u64,
    summary_counter: u64,
    fallback_counter: u64,
    last_version: Option<Version>,
    stale: Option<FallbackReason>,
    owed: Owed,
    last_report: Option<Report>,
    revision: u64,
    changed_at: Timestamp,
}

#[derive(Deserialize)]
struct OldTie(String, String, u64, u64, Timestamp);

#[derive(Deserialize)]
struct TieV4(OldTie, bool, BTreeMap<String, Sighting>);

impl<A: Into<Area> + DeserializeOwned, T: Into<Tie> + DeserializeOwned> Old<A, T> {
    fn decode(bytes: &[u8]) -> postcard::Result<(Ledger, &[u8])> {
        let (old, rest) = postcard::take_from_bytes::<Self>(bytes)?;
        let ledger = Ledger {
            settings: old.settings,
            cycle: old.cycle,
            frozen: old.frozen,
            last_ended: old.last_ended,
            areas: (old.areas.into_iter().map(|(id, it)| (id, it.into()))).collect(),
            ties: (old.ties.into_iter().map(|(id, it)| (id, it.into()))).collect(),
            revoked: old.revoked,
            revision: old.revision,
            cycle_revision: old.cycle_revision,
            ..Ledger::default()
        };
        Ok((ledger, rest))
    }
}

impl From<OldTie> for Tie {
    fn from(OldTie(feeder, neighbour, revision, token, switched_at): OldTie) -> Self {
        Self {
            revision,
            token,
            switched_at,
            ..Self::new(feeder, neighbour)
        }
    }
}

impl From<TieV4> for Tie {
    fn from(TieV4(old, disputed, reports): TieV4) -> Self {
        Self {
            disputed,
            reports,
            ..old.into()
        }
    }
}

impl From<OldArea> for Area {
    fn from(old: OldArea) -> Self {
        let enrol = Enrol {
            area: String::new(),
            operator: old.operator,
            terms: old.terms,
            fallback: old.fallback,
        };
        Self {
            standing: old.standing,
            ties: old.ties,
            ties_revision: old.ties_revision,
            incarnation: old.incarnation,
            start_token: old.start_token,
            summary_counter: old.summary_counter,
            fallback_counter: old.fallback_counter,
            last_version: old.last_version,
            stale: old.stale,
            owed: old.owed,
            last_report: old.last_report,
            revision: old.revision,
            changed_at: old.changed_at,
            waiting_since: old.stale.map(|_| old.changed_at),
            ..Self::new(enrol)
        }
    }
}
