//! Which releases call this replica, and which it can't serve.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use ledger::{Inputs, Revision};
use protocol::calls::{Method, Releases, Running};
use protocol::{Error, Identity, RELEASE, Release, Role};
use tokio::time::Instant;

use super::{Service, Visit};

/// A running process calls some replica more often than this.
const RUNNING_FOR: Duration = Duration::from_secs(90);
/// Either copy of a pair calls more often than this, so a release that doesn't has been replaced.
const REPLACED_AFTER: Duration = Duration::from_secs(15);
const MOST_OF_ONE_IDENTITY: usize = 4;

/// When each identity last called, with each release.
#[derive(Default)]
pub struct Callers(Mutex<BTreeMap<Identity, BTreeMap<Release, Instant>>>);

impl Callers {
    fn note(&self, identity: &Identity, release: Release) {
        let mut all = self.0.lock().expect("no holder panics");
        let own = all.entry(identity.clone()).or_default();
        own.retain(|_, called| called.elapsed() < REPLACED_AFTER);
        if own.len() < MOST_OF_ONE_IDENTITY || own.contains_key(&release) {
            own.insert(release, Instant::now());
        }
    }

    fn list(&self) -> Vec<(Identity, Release)> {
        let mut all = self.0.lock().expect("no holder panics");
        all.retain(|_, own| own.values().any(|called| called.elapsed() < RUNNING_FOR));
        let each = all
            .iter()
            .map(|(who, own)| own.keys().map(|it| (who.clone(), it.clone())));
        each.flatten().collect()
    }
}

impl Service {
    pub(super) fn admit_release(
        &self,
        identity: &Identity,
        method: Method,
        release: Release,
    ) -> Result<(), Error> {
        // 0.5.0 makes these without naming its cluster, so they don't tell it from earlier releases.
        let is_for_any_cluster = matches!(method, Method::ListRevocations | Method::ForceJoin);
        if release == Release::Before0_5 && is_for_any_cluster {
            return Ok(());
        }
        self.callers.note(identity, release.clone());
        let cause = match (&release, method) {
            // An old `status` can still show the replicas.
            (_, Method::Ping) => return Ok(()),
            (Release::Before0_5, _) => "can't read today's schedules or check renewed certificates",
            (Release::V0_5, Method::DeliverInputs)
                if identity.role == Role::Scheduler
                    && self.replica.peek(|it| is_numbered(it.inputs())) =>
            {
                "orders files by its clock, and could undo a numbered one"
            }
            _ => return Ok(()),
        };
        Err(Error::Denied(format!(
            "flexgate {release} {cause}: upgrade {identity} to the registry's release, {RELEASE}. \
             A client of your own is served if it sends a `user-agent`"
        )))
    }
}

/// Whether a sender has numbered any file. A scheduler of 0.5.0 gets amendments of revision 0.
fn is_numbered(inputs: &Inputs) -> bool {
    (inputs.files.values()).any(|it| it.revision >= Revision::numbered(1))
}

impl Visit<'_> {
    pub async fn list_releases(self) -> Result<Releases, Error> {
        self.check_certificate()?;
        let known = (self.service.callers.list().into_iter()).filter(|it| self.may_know_of(&it.0));
        let callers = known.map(|(identity, release)| Running {
            identity: identity.to_string(),
            release: release.to_string(),
        });
        Ok(Releases {
            callers: callers.collect(),
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_pair_may_run_two_releases_and_an_upgrade_ends_the_old_one() {
    let (callers, area) = (Callers::default(), Identity::new(Role::Area, "a"));
    let new = Release::Stated(RELEASE.into());
    let listed = || Vec::from_iter(callers.list().into_iter().map(|it| it.1));
    callers.note(&area, Release::V0_5);
    callers.note(&area, new.clone());
    assert_eq!(listed(), [Release::V0_5, new.clone()]);
    tokio::time::advance(REPLACED_AFTER).await;
    callers.note(&area, new.clone());
    assert_eq!(listed(), [new]);
    tokio::time::advance(RUNNING_FOR).await;
    assert_eq!(listed(), []);
}
