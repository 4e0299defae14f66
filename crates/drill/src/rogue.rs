//! An area whose software has gone wrong, and calls the registry with its true keys.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use jiff::SignedDuration;
use ledger::{AreaView, Fallback, Stamp};
use protocol::calls::{Call, Fetch, ListEvents, MAX_FETCH, Upload};
use protocol::{Client, Session, Span, Submission};
use summary::{Facets, Link, PERIOD, Summary};
use tokio::time::sleep;

/// Leaves a simulation's clock room to move, when every call is refused at once.
const BREATH: Duration = Duration::from_millis(5);
/// Long enough for a gate to close on whatever was accepted.
const BETWEEN_ABSURDITIES: Duration = Duration::from_millis(300);
/// About the most that the registry takes in a period.
const FACETS: usize = 500;
/// At each replica. It is within an area's limit.
const READS_AT_ONCE: usize = 12;
const LINKS_PER_PERIOD: usize = 19;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rogue {
    /// It sends the largest summaries and refused calls that it can, with no pause.
    Flood,
    /// It sends each kind of nonsense in turn.
    Absurd,
    /// It searches its own history at every replica, many times at once, with no pause.
    Search,
    /// It does the same with fetches of its own summary. Whoever runs it gives it a slow downlink.
    Hoard,
}

impl Rogue {
    /// Takes the area's place, so the area's own process must be down. Each summary is made from the
    /// area's last real one. `first` chooses the first absurdity.
    pub async fn run(self, client: Client, area: String, first: usize) -> Infallible {
        loop {
            if let Err(error) = self.misbehave(&client, &area, first).await {
                tracing::debug!(area, "{error:#}");
            }
            sleep(BETWEEN_ABSURDITIES).await;
        }
    }

    async fn misbehave(self, client: &Client, area: &str, first: usize) -> Result<()> {
        let session = client.start(area).await?;
        let last = client.view(area).await?.status.last_version;
        let last = last.context("it has no summary to start from")?;
        let (span, digests) = (Span::ALL, vec![last.digest; MAX_FETCH]);
        match self {
            Self::Search => {
                let area = Some(area.to_owned());
                return keep_reading(client, ListEvents { span, area }).await;
            }
            Self::Hoard => return keep_reading(client, Fetch { digests }).await,
            Self::Flood | Self::Absurd => {}
        }
        let real = Summary::decode(&client.fetch(&[last.digest]).await?[0])?;
        for (version, turn) in (last.number + 1..).zip(first..) {
            let view = client.view(area).await?;
            let mut summary = real.clone();
            for (index, period) in (0..).zip(&mut summary.periods) {
                period.start = view.cycle.start + PERIOD * index;
            }
            let ties = view
                .ties
                .iter()
                .map(|(id, tie)| (id.clone(), tie.feeder.clone()));
            let submission = Submission {
                version,
                cycle: view.cycle.number,
                ties: ties.collect(),
                terms: view.status.terms.clone(),
                payload: Default::default(),
            };
            match self {
                Self::Flood => flood(client, &session, &view, summary, submission).await,
                _ => absurdity(&session, &view, turn, summary, submission).await,
            }
        }
        Ok(())
    }
}

/// Never returns.
async fn keep_reading(client: &Client, call: impl Call + Clone) -> Result<()> {
    let (replicas, call) = (client.addresses(), &call);
    let readers = replicas.iter().cycle().take(READS_AT_ONCE * replicas.len());
    let readers = readers.map(|replica| async move {
        loop {
            drop(tokio::join!(
                client.call_at(replica, call.clone()),
                sleep(BREATH)
            ));
        }
    });
    join_all(readers.collect::<Vec<_>>()).await;
    Ok(())
}

fn with_payload(summary: &Summary, submission: Submission) -> Submission {
    let payload = summary
        .encode_naming(summary::Digest::of(b"made up"))
        .into();
    Submission {
        payload,
        ..submission
    }
}

async fn flood(
    client: &Client,
    session: &Session,
    view: &AreaView,
    mut summary: Summary,
    submission: Submission,
) {
    // Looser copies of its facets leave the set as it was, and differ in every version.
    for period in &mut summary.periods {
        let real = period.facets.clone();
        for (copy, (normal, bound)) in real
            .iter()
            .cycle()
            .enumerate()
            .take(FACETS)
            .skip(real.len())
        {
            let scale = 1.0 + 1.0 / (copy as f64 + submission.version as f64);
            let normal: Vec<_> = normal.iter().map(|part| part * scale).collect();
            period.facets.push(&normal, (bound + 0.01) * scale);
        }
    }
    let submission = with_payload(&summary, submission);
    // These can only be refused, and would swell the history, so they go past it.
    let names = (0..2000).map(|tie| (format!("{tie:0100}"), String::new()));
    let refused = Upload {
        stamp: Stamp {
            area: view.status.area.clone(),
            incarnation: session.incarnation(),
            counter: 1,
        },
        submission: Submission {
            ties: names.collect(),
            ..submission.clone()
        },
    };
    let refusals = join_all([refused.clone(), refused].map(|call| client.call(call)));
    drop(tokio::join!(
        session.submit(submission),
        refusals,
        sleep(BREATH)
    ));
}

async fn absurdity(
    session: &Session,
    view: &AreaView,
    turn: usize,
    mut summary: Summary,
    mut submission: Submission,
) {
    let huge = 100.0 * view.status.terms.limits().p_mw[1];
    let mut fallback = Fallback {
        metered_at: view.status.metered_at,
        ..Fallback::default()
    };
    match turn % 8 {
        // A set far beyond the connection.
        0 => change_facets(&mut summary, |row| row[row.len() - 1] += huge),
        // The same, but only where the further columns aren't zero.
        1 => change_facets(&mut summary, |row| {
            if let [_, _, further, .., _] = row {
                *further = further.min(*further * huge);
            }
        }),
        // Links that leave almost no room.
        2 => {
            let periods = summary.periods.len();
            let pairs = (0..periods).flat_map(|from| {
                (1..LINKS_PER_PERIOD).map(move |by| (from, (from + by) % periods))
            });
            let links = pairs
                .filter(|(from, to)| from != to)
                .map(|(from, to)| Link {
                    terms: vec![(from, 1, 1.0), (to, 1, -1.0)],
                    max: 1e-7,
                });
            summary.links.extend(links);
            summary.links.truncate(LINKS_PER_PERIOD * periods);
        }
        3 => submission.terms.supply_voltage_pu = Some([92.0, 108.0]),
        4 => submission.version = u64::MAX - 1,
        5 => submission.terms.price_per_mwh = 1e9,
        6 => fallback.base = [huge, 0.0],
        _ => fallback.metered_at += SignedDuration::from_hours(45 * 8766),
    }
    match turn % 8 {
        ..6 => drop(session.submit(with_payload(&summary, submission)).await),
        _ => drop(session.declare(view.ties_revision, fallback).await),
    }
    sleep(BETWEEN_ABSURDITIES).await;
}

/// `change` gets each facet's coefficients, and then its bound.
fn change_facets(summary: &mut Summary, change: impl Fn(&mut [f64])) {
    for period in &mut summary.periods {
        let (columns, mut values) = (period.facets.columns(), period.facets.values().to_vec());
        values.chunks_mut(columns + 1).for_each(&change);
        period.facets = Facets::from_values(columns, values);
    }
}
