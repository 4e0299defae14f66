//! The calls that end in a log entry, apart from publishing.

use bytes::Bytes;
use ledger::{
    AddReadings, Close, Command, Cycle, Declare, Frozen, Ledger, Limits, Metering, Refreeze,
    Refusal, Reply, Report, Rule, SetAlarms, Start, Submit, Switch, Terms, Verification, Version,
    Withdraw,
};
use protocol::calls::{Done, ListReports, Upload, With};
use protocol::{Error, Role, Span, patch};
use summary::{Digest, MAX_SUMMARY_BYTES, Summary};
use tokio::time::{Instant, timeout};

use super::Visit;
use super::access::allow;
use super::limits::{Use, Write};
use crate::barrier::{Barrier, PROMPT};
use crate::payloads::{Patch, Stored, Turn};

impl Visit<'_> {
    pub async fn propose(
        self,
        command: Command,
        stored: impl IntoIterator<Item = Stored>,
    ) -> Result<Reply, Error> {
        let stored = Vec::from_iter(stored);
        let owes = |area| {
            self.replica
                .peek(|it| it.owes_readings_until(area).is_some())
        };
        match (self.screen().await, &command) {
            (Err(Error::Denied(_)), Command::AddReadings(add)) if owes(&add.area) => {
                self.check_certificate()?;
            }
            (screened, _) => screened?,
        }
        command.check_size()?;
        let bytes = postcard::experimental::serialized_size(&command).map_err(Error::invalid)?;
        self.spend(Write::Entry(bytes))?;
        let certificate = self.caller.certificate();
        let outcome = self.replica.propose(command, certificate, stored).await?;
        outcome.map_err(|refusal| match refusal.rule {
            Rule::Revoked => Error::Denied(refusal.detail),
            _ => refusal.into(),
        })
    }

    fn spend(self, write: Write) -> Result<(), Error> {
        let cycle = self.replica.peek(|it| it.cycle().map(|cycle| cycle.number));
        (self.service.limits).spend(&self.caller.identity, cycle.unwrap_or(0), write)
    }

    /// For a call that is a command as it stands.
    pub async fn commit<C>(self, call: C, command: fn(C) -> Command) -> Result<Done, Error> {
        self.propose(command(call), None).await.map(|_| Done {})
    }

    pub async fn order<C>(
        self,
        With(order, seen): With<C, Option<u64>>,
        command: fn(C, u64) -> Command,
    ) -> Result<Done, Error> {
        // Only the sender can know: the call itself may have been held up for any time.
        let unplaced = || {
            Error::invalid(
                "an order needs `seen`: the overview's revision, read before the first attempt",
            )
        };
        let ordered = self.propose(command(order, seen.ok_or_else(unplaced)?), None);
        ordered.await.map(|_| Done {})
    }

    /// For a command that applies only to the state that its sender has `seen`. A caller that doesn't
    /// say is taken to have seen what stands as its call arrives.
    async fn propose_as_of<T>(
        self,
        seen: Option<T>,
        look: fn(&Ledger) -> T,
        command: impl FnOnce(T) -> Command,
    ) -> Result<Reply, Error> {
        if let Some(seen) = seen {
            return self.propose(command(seen), None).await;
        }
        let (arrived, own) = (Instant::now(), self.replica.peek(look));
        // A read that is held up could show an order that came after this one.
        if let Ok(Ok(seen)) = timeout(PROMPT, self.read(|ledger| Ok(look(ledger)))).await
            && arrived.elapsed() < PROMPT
        {
            return self.propose(command(seen), None).await;
        }
        match self.propose(command(own), None).await {
            // This replica may only have been behind. A caller that still waits will ask again.
            Err(error) if error.rule() == Some(Rule::Overtaken) => {
                Err(Error::Unavailable(error.to_string()))
            }
            outcome => outcome,
        }
    }

    pub async fn start(self, start: Start) -> Result<Done, Error> {
        self.check_is(&start.area)?;
        self.commit(start, Command::Start).await
    }

    pub async fn declare(
        self,
        With(declare, (whole, metering)): With<Declare, (bool, Option<Metering>)>,
    ) -> Result<Done, Error> {
        self.check_is(&declare.stamp.area)?;
        let command = Command::Declare(declare, whole, metering.unwrap_or_default());
        self.propose(command, None).await.map(|_| Done {})
    }

    pub async fn add_readings(self, add: AddReadings) -> Result<Done, Error> {
        self.check_is(&add.area)?;
        self.commit(add, Command::AddReadings).await
    }

    pub async fn withdraw(self, withdraw: Withdraw) -> Result<Done, Error> {
        self.check_is(&withdraw.stamp.area)?;
        self.commit(withdraw, Command::Withdraw).await
    }

    pub async fn set_alarms(self, set: SetAlarms) -> Result<Done, Error> {
        self.check_is(&set.stamp.area)?;
        self.commit(set, Command::SetAlarms).await
    }

    async fn turn_to_spread(self, bytes: usize) -> Turn {
        let operator = self.service.account(self.caller).party.name;
        self.replica.spreader.turn_to_spread(&operator, bytes).await
    }

    /// What a patch gives takes as much memory and work as any summary, so it waits for its turn while it is small.
    ///
    /// The base can only be the area's own last summary, so a patch shows nothing of any other.
    async fn unpatched(
        self,
        area: &str,
        base: Digest,
        patch: &[u8],
    ) -> Result<(Bytes, Turn), Error> {
        let last = self.replica.peek(|it| it.view(area)?.status.last_version);
        if last.is_none_or(|it| it.digest != base) {
            return Err(Error::invalid("the base is not the area's last version"));
        }
        let length = patch::length(patch, MAX_SUMMARY_BYTES).map_err(Error::invalid)?;
        let turn = self.turn_to_spread(length).await;
        // The sender can do without it sooner than another replica or a store could give it.
        let base = self.replica.fetcher.store.at_hand(base).await;
        let absent = || Error::invalid("this replica doesn't have the base at hand");
        let base = base.ok_or_else(absent)?;
        self.charge(Use::RequestBytes(length));
        let bytes = patch::apply(&base, patch, length).map_err(Error::invalid)?;
        Ok((bytes.into(), turn))
    }

    pub async fn submit(self, call: With<Upload, Option<Digest>>) -> Result<Done, Error> {
        let With(Upload { stamp, submission }, base) = call;
        self.check_is(&stamp.area)?;
        self.screen().await?;
        let (payload, turn) = match base {
            Some(base) => {
                let (whole, turn) =
                    (self.unpatched(&stamp.area, base, &submission.payload)).await?;
                (whole, Some(turn))
            }
            None => (submission.payload.clone(), None),
        };
        let summary = Summary::decode(&payload).map_err(Error::invalid)?;
        self.check_is(&summary.area)?;
        let periods = &summary.periods;
        let version = Version {
            number: submission.version,
            cycle: submission.cycle,
            ties: submission.ties,
            terms: Terms {
                limits: None,
                ..submission.terms
            },
            bytes: payload.len() as u64,
            quality: summary.quality,
            start: periods[0].start,
            periods: periods.len() as u32,
            error_mva: periods.iter().map(|it| it.error_mva).fold(0.0, f64::max),
            digest: Digest::of(&payload),
        };
        let patch = base.map(|base| Patch {
            base,
            digest: version.digest,
            bytes: submission.payload,
        });
        let cycle = self.cycle_from(version.cycle).await?;
        let may_accept =
            (cycle.number, cycle.start, cycle.closed_at) == (version.cycle, version.start, None);
        let submit = Submit {
            stamp,
            version,
            names_proof: Summary::named_proof(&payload).is_some(),
        };
        let command = Command::Submit(submit.clone(), None);
        command.check_size()?;
        if !may_accept {
            // No gate opens again, so the log will refuse it, or find it a repeat.
            drop(turn);
            return self.propose(command, None).await.map(|_| Done {});
        }
        let command = match self.vet(&submit, summary).await? {
            Ok(limits) => Command::Submit(submit, Some(limits)),
            Err(refusal) => {
                drop(turn);
                let reject = Command::Reject(submit.stamp, refusal.detail);
                return self.propose(reject, None).await.map(|_| Done {});
            }
        };
        self.spend(Write::Upload(payload.len()))?;
        // A majority holds the bytes before the log hears of them.
        let turn = match turn {
            Some(turn) => turn,
            None => self.turn_to_spread(payload.len()).await,
        };
        let stored = self.replica.store_summary((payload, patch), turn, &cycle);
        let stored = Some(stored.await?);
        self.propose(command, stored).await.map(|_| Done {})
    }

    /// This replica's own copy may pass a summary, but only a linearizable read may refuse one.
    async fn vet(
        self,
        submit: &Submit,
        summary: Summary,
    ) -> Result<Result<Limits, Refusal>, Error> {
        let look = |ledger: &Ledger| Ok(ledger.vet(submit));
        let check = |limits: Result<Limits, Refusal>| {
            limits.and_then(|limits| ledger::check_summary(&summary, &limits).map(|()| limits))
        };
        match check(self.peek(look)?) {
            Ok(limits) => Ok(Ok(limits)),
            Err(_) => self.read(look).await.map(check),
        }
    }

    /// The present cycle, provided that it is this one or a later one.
    async fn cycle_from(self, first: u64) -> Result<Cycle, Error> {
        let look = |ledger: &Ledger| {
            let cycle = ledger.cycle().filter(|cycle| cycle.number >= first);
            let early = || Rule::Cycle.refuse(format_args!("cycle {first} has not opened"));
            Ok(cycle.ok_or_else(early)?.clone())
        };
        match self.peek(look) {
            Ok(cycle) => Ok(cycle),
            Err(_) => self.read(look).await,
        }
    }

    pub async fn switch(
        self,
        With(switch, came): With<Switch, Option<jiff::Timestamp>>,
    ) -> Result<Done, Error> {
        let identity = &self.caller.identity;
        if identity.role == Role::Admin {
            return self.commit(switch, Command::SetFeeder).await;
        }
        self.read(|ledger| {
            let tie = ledger.tie(&switch.tie);
            allow(tie.is_some_and(|tie| tie.joins(&identity.name)), || {
                format!("{identity} has no such tie")
            })
        })
        .await?;
        let switch = Command::ReportSwitch(identity.name.clone(), switch, came);
        self.propose(switch, None).await.map(|_| Done {})
    }

    pub async fn report(self, report: Report) -> Result<Verification, Error> {
        self.check_is(&report.area)?;
        let (area, cycle) = (report.area.clone(), report.cycle);
        if self.published(cycle).await?.id != report.schedule_id {
            let wrong = format_args!("that is not the schedule of cycle {cycle}");
            return Err(Rule::Schedule.refuse(wrong).into());
        }
        let verification = report.verification.clone();
        if self.propose(Command::Report(report), None).await? == Reply::Done {
            return Ok(verification);
        }
        let first = ListReports {
            span: Span::cycles(cycle, cycle),
            area: Some(area),
        };
        // This call's own first attempt may be the one that stands.
        let first = self.list_reports(first).await.map_err(|error| match error {
            Error::Unavailable(cause) => Error::Unknown(cause),
            other => other,
        });
        let first = first?.items.pop();
        let absent = || Error::NotFound(format!("the schedule of cycle {cycle} has no such area"));
        Ok(first.ok_or_else(absent)?.verification)
    }

    pub async fn close(
        self,
        With(close, delay_s): With<Close, Option<u32>>,
    ) -> Result<Frozen, Error> {
        let (cycle, barrier) = (close.cycle, self.replica.leader.barrier()?);
        let present = |ledger: &Ledger| ledger.cycle().map_or(0, |it| it.delay_s);
        (self.propose_as_of(delay_s, present, |seen| Command::Close(close, seen))).await?;
        self.frozen_after_write(cycle, barrier).await
    }

    pub async fn refreeze(self, order: Refreeze) -> Result<Frozen, Error> {
        let (cycle, barrier) = (order.cycle, self.replica.leader.barrier()?);
        self.commit(order, Command::Refreeze).await?;
        self.frozen_after_write(cycle, barrier).await
    }

    /// The write vouches for a read that began before it, which saves a round of heartbeats.
    async fn frozen_after_write(self, cycle: u64, barrier: Barrier<'_>) -> Result<Frozen, Error> {
        if barrier.pass().await.is_ok()
            && let Ok(frozen) = self.replica.peek(|ledger| ledger.frozen(cycle).cloned())
        {
            return Ok(frozen);
        }
        // The write was made, so no failure from here on may read as "nothing happened".
        let frozen = self.frozen(cycle).await;
        frozen.map_err(|error| Error::Unknown(error.to_string()))
    }
}
