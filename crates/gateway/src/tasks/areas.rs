//! Watches each copy of each area, and delivers to the active one.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use disk::{Disk, Format};
use station::telecontrol::{Outlook, Request};
use tokio::time::{sleep, timeout};

use super::Failure;
use crate::copies::{LEASE, Sight};
use crate::hub::Shared;
use crate::memory::Memory;
use crate::routes::Route;

const RETRY: Duration = Duration::from_millis(250);
/// Lets the rest of a burst come first, such as a meter's Q after its P, or a transfer's second breaker.
const SETTLING: Duration = Duration::from_millis(100);
const TICK: Duration = Duration::from_secs(1);
/// A delivery waits for the area's disk.
const DELIVERY: Duration = Duration::from_secs(10);
/// A point's move is saved at once, and whatever else is new this often.
const SAVE_EVERY: Duration = Duration::from_secs(5);
const HIGHEST: Format = Format {
    name: "gateway-incarnations",
    version: 1,
};
const HIGHEST_FILE: &str = "incarnations";

pub async fn watch(hub: Shared, area: usize, route: Arc<Route>, copy: usize) -> Infallible {
    let (mut known, mut failure) = (None::<(_, Arc<_>)>, Failure::default());
    let id = hub.lock().areas[area].id.clone();
    let see = |sight| {
        let (mut hub, now) = (hub.lock(), Instant::now());
        hub.areas[area].copies.see(copy, sight, now);
        hub.review(area, now);
        hub.areas[area].copies.highest
    };
    loop {
        let at = route.locate(copy, || _ = see(None)).await;
        let (sent, seen) = (Instant::now(), known.as_ref().map(|it| it.0));
        let masters = Some(hub.lock().masters(area, sent));
        let outlook = route
            .call::<Outlook>(copy, &Request::Look { seen, masters }, LEASE)
            .await;
        let sight = outlook.and_then(|outlook| {
            let picture = outlook
                .picture
                .map(Arc::new)
                .or(known.take().map(|it| it.1));
            let picture = picture.context("it sent no picture")?;
            known = Some((outlook.digest, picture.clone()));
            let asked = (sent, outlook.asked_at);
            Ok(Sight {
                copy,
                picture,
                asked,
                mandate: outlook.mandate.map(|it| it.map(|ago| sent - ago)),
            })
        });
        let highest = see(sight.as_ref().ok().cloned());
        let error = match sight.map(|it| it.picture.incarnation) {
            Ok(Some(own)) if own < highest => {
                anyhow!("its incarnation is {own}, and {highest} has been seen")
            }
            Ok(_) => {
                failure = Failure::default();
                continue;
            }
            Err(error) => error,
        };
        if let Some(cause) = failure.news(&error) {
            tracing::warn!(area = id, "its copy on {at} is not followed: {cause}");
        }
        sleep(RETRY).await;
    }
}

pub async fn deliver(hub: Shared, area: usize, route: Arc<Route>) -> Infallible {
    let bell = hub.lock().areas[area].bell.clone();
    loop {
        let due = hub.lock().areas[area].due(Instant::now());
        let Some((copy, parcel)) = due else {
            _ = timeout(TICK, bell.notified()).await;
            sleep(SETTLING).await;
            continue;
        };
        let request = Request::Take(parcel.readings.clone());
        // A copy that has stalled must not keep the news from its successor.
        let is_active = || {
            hub.lock().areas[area]
                .copies
                .active(Instant::now())
                .is_some_and(|it| it.copy == copy)
        };
        let displaced = async {
            while is_active() {
                sleep(RETRY).await;
            }
        };
        let receipt = tokio::select! {
            receipt = route.call(copy, &request, DELIVERY) => receipt.ok(),
            () = displaced => None,
        };
        let (mut hub, now) = (hub.lock(), Instant::now());
        // A late delivery's doubt runs from now.
        hub.review(area, now);
        hub.areas[area].courier.sign(parcel, receipt, now);
        hub.areas[area].memory_bell.notify_one();
        hub.review(area, now);
    }
}

/// Nothing waits for it, so a disk that fails or hangs keeps no news from the area.
pub async fn keep_memory(
    hub: Shared,
    area: usize,
    disk: Arc<dyn Disk>,
    mut saved: Memory,
) -> Infallible {
    let (id, bell) = {
        let own = &hub.lock().areas[area];
        (own.id.clone(), own.memory_bell.clone())
    };
    let (mut due, mut failure) = (Instant::now(), Failure::default());
    loop {
        _ = timeout(SAVE_EVERY, bell.notified()).await;
        let (memory, now) = (
            hub.lock().areas[area].memory(Instant::now()),
            Instant::now(),
        );
        if memory == saved || now < due && !memory.has_moved_from(&saved) {
            continue;
        }
        let own = id.clone();
        let save = move |disk: &dyn Disk| memory.save(disk, &own).map(|()| memory);
        match disk::offload(&disk, save).await {
            Ok(memory) => (saved, due, failure) = (memory, now + SAVE_EVERY, Failure::default()),
            Err(error) => {
                if let Some(cause) = failure.news(&error.into()) {
                    tracing::error!(area = id, "its points can't be saved: {cause}");
                }
            }
        }
    }
}

/// The highest incarnations that an earlier process saw. Any copy that is in reach tells them again.
pub fn load_highest(disk: &dyn Disk) -> BTreeMap<String, u64> {
    let saved = HIGHEST.load(disk, HIGHEST_FILE);
    let saved =
        saved.inspect_err(|error| tracing::warn!("the incarnations are forgotten: {error}"));
    saved.ok().flatten().unwrap_or_default()
}

pub async fn keep_highest(
    hub: Shared,
    disk: Arc<dyn Disk>,
    mut saved: BTreeMap<String, u64>,
) -> Infallible {
    let mut failure = Failure::default();
    loop {
        sleep(RETRY).await;
        let mut all = saved.clone();
        for area in hub.lock().areas.iter().filter(|it| it.copies.highest > 0) {
            all.insert(area.id.clone(), area.copies.highest);
        }
        if all == saved {
            continue;
        }
        let save = move |disk: &dyn Disk| HIGHEST.save(disk, HIGHEST_FILE, &all).map(|()| all);
        match disk::offload(&disk, save).await {
            Ok(all) => saved = all,
            Err(error) => {
                if let Some(cause) = failure.news(&error.into()) {
                    tracing::error!("the incarnations can't be saved: {cause}");
                }
            }
        }
    }
}
