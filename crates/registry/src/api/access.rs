//! Who may make which call, and about which areas.

use ledger::Ledger;
use protocol::calls::Method;
use protocol::{Error, Identity, Role};

use super::Visit;

/// The roles that may make a call.
fn roles(method: Method) -> &'static [Role] {
    use Method::*;
    use Role::*;
    match method {
        Ping | ListRevocations | ListReleases => &Role::ALL,
        Start | Claim | Heartbeat | Declare | Withdraw | Submit | SetAlarms | NoteInputs
        | AddReadings | Report | SendPlan | AwaitDraft => &[Area],
        Renew => &[Area, Operator, Scheduler, Viewer],
        Switch => &[Area, Admin],
        Refreeze | StorePiece | Publish | WatchPlans => &[Scheduler],
        DeliverInputs | Delay | Close | Skip | Redate => &[Scheduler, Admin],
        // These hold every area's price, and the transmission grid.
        ReadFrozen | ReadInputs => &[Scheduler, Admin, Viewer],
        // These show an area or an operator only its own areas, except for schedules.
        Watch | WatchFleet | Fetch | Receive | ReadSchedule | ReadSetpoints | ListCycles
        | ListVersions | ListReports | ListEvents | ReadStatement => {
            &[Area, Operator, Scheduler, Admin, Viewer]
        }
        Form | Begin | Enrol | AddTie | RemoveTie | SetStanding | Revoke | RevokeAll
        | AddReplica | RemoveReplica | ForceJoin | ConfirmLeap => &[Admin],
    }
}

pub fn check_role(identity: &Identity, method: Method) -> Result<(), Error> {
    allow(roles(method).contains(&identity.role), || {
        format!("{identity} may not call {method:?}")
    })
}

pub fn allow(allowed: bool, why_not: impl FnOnce() -> String) -> Result<(), Error> {
    allowed
        .then_some(())
        .ok_or_else(|| Error::Denied(why_not()))
}

impl Visit<'_> {
    /// Whether the caller may hear how another party's processes are.
    pub fn may_know_of(self, party: &Identity) -> bool {
        match party.role {
            Role::Area => self.replica.peek(|it| self.may_read(it, &party.name)),
            _ => self.reads_all() || *party == self.caller.identity,
        }
    }

    /// A linearizable read on the caller's behalf. It sees any revocation that was acknowledged.
    pub async fn read<T>(self, look: impl FnOnce(&Ledger) -> Result<T, Error>) -> Result<T, Error> {
        self.replica.catch_up().await?;
        self.peek(look)
    }

    /// Reads this replica's own copy on the caller's behalf.
    pub fn peek<T>(self, look: impl FnOnce(&Ledger) -> Result<T, Error>) -> Result<T, Error> {
        self.replica.peek(|ledger| {
            self.check_certificate()?;
            self.check_enrolled(ledger)?;
            look(ledger)
        })
    }

    /// Fails unless the caller is in good standing now. Later peeks are then linearizable.
    pub async fn check_in(self) -> Result<(), Error> {
        self.read(|_| Ok(())).await
    }

    /// Keeps a locked-out caller's writes off the disks, without a round trip for everyone else.
    /// The ledger has the last word, in log order.
    pub async fn screen(self) -> Result<(), Error> {
        // An operator writes only the record of its certificate, for which it needs no area.
        if self.caller.identity.role == Role::Operator {
            return self.check_certificate();
        }
        match self.peek(|_| Ok(())) {
            Ok(()) => Ok(()),
            Err(_) => self.check_in().await,
        }
    }

    pub fn check_certificate(self) -> Result<(), Error> {
        match self.replica.revoked.contains(self.caller) {
            true => Err(self.caller.denial()),
            false => Ok(()),
        }
    }

    pub fn check_enrolled(self, ledger: &Ledger) -> Result<(), Error> {
        let identity = &self.caller.identity;
        let enrolled = match identity.role {
            Role::Area => (ledger.enrolment(&identity.name)).is_some_and(|(_, it)| it.may_call()),
            Role::Operator => ledger.has_operator(&identity.name),
            _ => true,
        };
        allow(enrolled, || {
            format!("{identity} is not enrolled, or has been revoked")
        })
    }

    pub fn reads_all(self) -> bool {
        let role = self.caller.identity.role;
        matches!(role, Role::Scheduler | Role::Admin | Role::Viewer)
    }

    pub fn may_read(self, ledger: &Ledger, area: &str) -> bool {
        let Identity { role, name } = &self.caller.identity;
        match role {
            Role::Area => name == area,
            Role::Operator => (ledger.enrolment(area)).is_some_and(|(owner, _)| owner == name),
            _ => self.reads_all(),
        }
    }

    pub fn check_reads(self, ledger: &Ledger, area: &str) -> Result<(), Error> {
        allow(self.may_read(ledger, area), || {
            format!("{} may not read that area's records", self.caller.identity)
        })?;
        let unknown = || Error::NotFound(format!("area {area} is not enrolled"));
        ledger.enrolment(area).map(drop).ok_or_else(unknown)
    }

    pub fn check_is(self, area: &str) -> Result<(), Error> {
        let identity = &self.caller.identity;
        allow(identity.name == area, || {
            format!("{identity} may write only its own records")
        })
    }
}
