//! The area process.
//!
//! The [`agent`] keeps the area's promises to the registry. The [`station`] behind it makes every decision, and
//! the [`runner`] here gives that its documents, threads, solver and other copy.

mod api;
mod os;
mod pooled;
pub mod runner;
mod turns;

use std::convert::Infallible;
use std::panic::AssertUnwindSafe;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use agent::Site;
use anyhow::{anyhow, ensure};
use disk::RealDisk;
use documents::Kept;
use futures::FutureExt;
use grid::Day;
use idling::Branch;
use ledger::AreaView;
use pool::Membership;
use proofs::uploader::ArchiveUploader;
use protocol::pair::{LOCAL, Link, Listener};
use protocol::{Client, Role};
use station::status::STORE;
use station::{Config, Standby};

pub use os::SOLVER_THREAD;
pub use runner::stop_early as withdraw;
use runner::{OutputsLock, Remote, StationRunner, Surroundings, telecontrol};
pub use turns::pass_over;

/// How long the local API runs on after a stop, to tell its subscribers of the withdrawal.
const LAST_EVENTS: Duration = Duration::from_secs(1);
const TRIM_EVERY: Duration = Duration::from_mins(1);
/// How soon a copy in a pool tries the registry again, with whatever keys it then has.
const AFTER_REFUSAL: Duration = Duration::from_secs(2);

/// How many areas a handover moves together. Any of them may need a core for a new summary.
pub const MOVED_AT_ONCE: usize = 8;

/// Runs one area. It returns only when the area must stop, and then its outputs are withdrawn.
pub fn run(config: Config, member: Option<Membership>) -> anyhow::Result<()> {
    // Even to withdraw outputs from such a folder would replace an input.
    config.check_outputs()?;
    let config = config.anchored()?.with_default_archive();
    start(&config, member.as_ref()).inspect_err(|cause| withdraw(&config, &format!("{cause:#}")))
}

fn start(config: &Config, member: Option<&Membership>) -> anyhow::Result<()> {
    let range = summariser::Settings::TOLERANCES;
    ensure!(
        config.tolerance.is_none_or(|it| range.contains(&it)),
        "tolerance must be from {} to {}",
        range.start(),
        range.end()
    );
    let identity = config.registry.identity.holder()?.identity;
    ensure!(
        identity.role == Role::Area,
        "the certificate is for {identity}, not for an area"
    );
    ensure!(
        config.folder.is_dir(),
        "{} is not a folder",
        config.folder.display()
    );
    os::prepare_heap(config.threads());
    idling::keep_in_step();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let stopped = runtime.block_on(async {
        let client = Client::connect(&config.registry)?;
        serve_as(&identity.name, &client, config, member).await
    });
    runtime.shutdown_background();
    stopped
}

/// The day that the area would certify now, with its live inputs and the registry's ties.
pub fn present_day(config: &Config, view: &AreaView) -> anyhow::Result<Arc<Day>> {
    let mut setting = agent::Setting::of(view);
    setting.is_live &= !config.trial;
    StationRunner::glance(&view.status.area, config, &setting)
}

/// Moves an area from this machine to its standby, or else says after `limit` what stands in the way.
/// Returns whether it ran here. The `config` is read from `folder`.
pub async fn hand_over(mut config: Config, folder: &Path, limit: Duration) -> anyhow::Result<bool> {
    let mut address = (config.standby).map_or_else(Standby::relayed, |it| it.listen);
    if let Some(socket) = address.strip_prefix(LOCAL) {
        address = format!("{LOCAL}{}", folder.join(socket).display());
    }
    config.registry.identity.0 = folder.join(config.registry.identity.0);
    let (registry, client) = (&config.registry, Client::connect(&config.registry)?);
    let directory = pool::Directory::of(&folder.join(".."));
    let link = Arc::new(Link::new(registry)?.resolving(move |it| directory.address(it)));
    let area = registry.identity.holder()?.identity.name;
    runner::hand_over(&area, &client, &Remote { link, address }, limit).await
}

/// As [`run`], within the caller's runtime and through any client.
pub async fn serve(area: &str, client: &Client, config: &Config) -> anyhow::Result<()> {
    serve_as(area, client, config, None).await
}

async fn keep_trimming(config: &Config) -> Infallible {
    let (Some(archive), Some(most)) = (&config.archive, config.archive_bytes) else {
        return std::future::pending().await;
    };
    loop {
        let archive = archive.clone();
        let trim = move || proofs::trimming::trim(&archive, most);
        if let Ok(Err(error)) = tokio::task::spawn_blocking(trim).await {
            tracing::warn!("its earliest proofs can't be removed: {error}");
        }
        tokio::time::sleep(TRIM_EVERY).await;
    }
}

async fn serve_as(
    area: &str,
    client: &Client,
    config: &Config,
    member: Option<&Membership>,
) -> anyhow::Result<()> {
    let _claim = config.claim_folders(area)?;
    let uploader = ArchiveUploader::open(area, config.upload_settings())?;
    let (mut around, outputs) = (Surroundings::real(config)?, station::outputs_folder(config));
    let mut door = None;
    if let Some(Standby { listen, peer }) = config.standby.clone() {
        let mut link = Link::new(&config.registry)?;
        if let Some((seat, directory)) = member.and_then(Membership::place) {
            link = link.resolving(move |it| directory.address(it));
            around.seat = Some(seat);
        }
        let link = Arc::new(link);
        door = Some((link.clone(), Listener::bind(&listen).await?, listen));
        around.other = Some(Remote {
            link,
            address: peer,
        });
    }
    RealDisk::open(&outputs)?;
    let (disk, share) = (around.disk.clone(), Arc::new(OutputsLock::take(&outputs)?));
    let kept = Kept::open(
        Arc::new(RealDisk::open(&config.folder)?),
        station::inputs::RULES,
    )
    .await?;
    let (station, jobs) = StationRunner::new(area, config, around, kept);
    station.set_detour(member.and_then(|it| it.detour(area)));
    let run_agent = async {
        loop {
            let Err(stop) = agent::run(area, client, disk.clone(), &station, config.coarse).await;
            let is_refusal = matches!(stop, protocol::Error::Denied(_));
            if !(is_refusal && station.outlast_refusal(&stop.to_string()).await) {
                return stop;
            }
            tokio::time::sleep(AFTER_REFUSAL).await;
        }
    };
    let upload_archive = async {
        if let Some(mut uploader) = uploader {
            let own = Arc::downgrade(&station);
            uploader.may_take_names =
                Box::new(move || own.upgrade().is_some_and(|it| it.is_sure_of_names()));
            let mut faults = uploader.keep_uploading()?;
            while faults.changed().await.is_ok() {
                station.fault(STORE, faults.borrow_and_update().clone());
            }
            station.fault(STORE, Some("copying the archive has stopped".into()));
        }
        std::future::pending().await
    };
    let server = Arc::new(telecontrol::RequestServer::new(station.clone()));
    let answer_other = async {
        match &door {
            Some((link, listener, _)) => tokio::select! {
                never = link.serve(listener, |it| server.answer(it)).if_woken() => never,
                never = link.keep_renewed(station.is_pooled(), || station.partner()).if_woken() => never,
                never = station.leave_renewal_to_active(client).if_woken() => never,
            },
            None => std::future::pending().await,
        }
    };
    let report = async {
        match member {
            Some(_) => pooled::keep_in_touch(&station).await,
            None => std::future::pending().await,
        }
    };
    let work = async {
        let routes = api::start(config, client, &station).await?;
        if let Some(member) = member {
            let own = pooled::Own {
                area: area.into(),
                config: config.clone(),
                client: client.clone(),
                station: station.clone(),
                gateways: server.clone(),
                remote: door.as_ref().map(|(link, _, address)| Remote {
                    link: link.clone(),
                    address: address.clone(),
                }),
            };
            let listener = pool::http::bind(&member.socket)?;
            let routes = routes.merge(pooled::routes(own));
            tokio::spawn(pool::http::serve(listener, routes));
        }
        tokio::select! {
            stop = run_agent.if_woken() => Err(stop.into()),
            never = station.run(jobs, client).if_woken() => match never {},
            never = station.probe_outputs().if_woken() => match never {},
            never = station.release_idle_heap().if_woken() => match never {},
            never = answer_other.if_woken() => match never {},
            never = server.serve_locally().if_woken() => match never {},
            never = report.if_woken() => match never {},
            never = keep_trimming(config).if_woken() => match never {},
            stop = upload_archive.if_woken() => stop,
        }
    };
    let stopped = AssertUnwindSafe(work).catch_unwind().await;
    let stopped = stopped.unwrap_or_else(|_| Err(anyhow!("one of its tasks has crashed")));
    if let Err(cause) = &stopped {
        station
            .stop_and_tell(share.clone(), format!("{cause:#}"))
            .await;
        if config.listen.is_some() {
            tokio::time::sleep(LAST_EVENTS).await;
        }
        if let Some(protocol::Error::Denied(_)) = cause.downcast_ref() {
            station.send_last_readings(client).await;
        }
    }
    stopped
}
