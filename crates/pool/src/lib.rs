//! Runs every area in a folder, one process each, as a service manager would.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::Credentials;
use protocol::pair::{LOCAL, Listener};
use rustix::process::{Signal, set_parent_process_death_signal};
use station::{Config, Standby};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::sleep;

pub const CONFIG: &str = "config.toml";
const RESTART_AFTER: Duration = Duration::from_secs(2);

/// Whether it has the identity of an area whose own folder stands beside it, as a backup has.
fn is_spare(folder: &Path, name: &str) -> bool {
    let id = || {
        let own = folder.join(name);
        let config: Config =
            toml::from_str(&std::fs::read_to_string(own.join(CONFIG)).ok()?).ok()?;
        let holder = Credentials(own.join(config.registry.identity.0)).holder();
        Some(holder.ok()?.identity.name)
    };
    id().is_some_and(|id| id != name && folder.join(id).join(CONFIG).is_file())
}

/// The folders in `folder` that have a config, in order, but for spare copies.
pub fn areas_in(folder: &Path) -> Result<Vec<String>> {
    let entries = folder
        .read_dir()
        .with_context(|| folder.display().to_string())?;
    let areas = entries
        .flatten()
        .filter(|it| it.path().join(CONFIG).is_file());
    let mut names = Vec::from_iter(areas.filter_map(|it| it.file_name().into_string().ok()));
    names.retain(|it| !it.starts_with('.') && !is_spare(folder, it));
    ensure!(
        !names.is_empty(),
        "no folder in {} has a {CONFIG}",
        folder.display()
    );
    names.sort();
    Ok(names)
}

/// The config files that a path stands for: it is one, or one area's folder, or holds such folders.
pub fn configs_at(path: &Path) -> Result<Vec<PathBuf>> {
    let mut own = [path.into(), path.join(CONFIG)].into_iter();
    if let Some(file) = own.find(|it| it.is_file()) {
        return Ok(vec![file]);
    }
    let areas = areas_in(path)?.into_iter();
    Ok(areas.map(|it| path.join(it).join(CONFIG)).collect())
}

/// Runs for ever, and starts any area that is added meanwhile. Its processes end with it.
pub async fn run_all(folder: &Path, standby: Option<Standby>, log_json: bool) -> Result<()> {
    let program = std::env::current_exe()?;
    areas_in(folder)?;
    // A socket's path may have only about 100 bytes.
    std::env::set_current_dir(folder)?;
    let listener = match &standby {
        Some(standby) => Some(Listener::bind(&standby.listen).await?),
        None => None,
    };
    let started = RefCell::new(BTreeSet::new());
    let relay = async {
        let socket = |area: &str| {
            (started.borrow().contains(area)).then(|| format!("{LOCAL}{area}/{}", Standby::SOCKET))
        };
        match &listener {
            Some(listener) => listener.relay(socket).await,
            None => std::future::pending().await,
        }
    };
    let run = async |area: String| {
        let mut command = Command::new(&program);
        command.args(log_json.then_some("--log-json"));
        command.args(["area", "--config", &format!("./{area}/{CONFIG}")]);
        command.args(standby.iter().flat_map(|it| ["--peer", &it.peer]));
        match run_one(command, &area, log_json).await {
            Ok(status) => tracing::warn!(area, "its process has ended, with {status}"),
            Err(error) => tracing::error!(area, %error, "its process can't be run"),
        }
        sleep(RESTART_AFTER).await;
        started.borrow_mut().remove(&area);
    };
    let (mut relay, mut running) = (std::pin::pin!(relay), FuturesUnordered::new());
    loop {
        let areas = areas_in(".".as_ref()).unwrap_or_default().into_iter();
        running.extend(
            areas
                .filter(|it| started.borrow_mut().insert(it.clone()))
                .map(&run),
        );
        tokio::select! {
            never = &mut relay => match never {},
            Some(()) = running.next() => {}
            () = sleep(RESTART_AFTER) => {}
        }
    }
}

/// Passes on its log, with the area's name on each line.
#[allow(unsafe_code)]
async fn run_one(mut command: Command, area: &str, log_json: bool) -> io::Result<ExitStatus> {
    // SAFETY: it makes one system call, and allocates nothing.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    let command = command.stdin(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.kill_on_drop(true).spawn()?;
    let mut lines = BufReader::new(child.stderr.take().expect("it is piped")).split(b'\n');
    while let Some(line) = lines.next_segment().await? {
        let line = String::from_utf8_lossy(&line);
        let line = match line.strip_prefix('{').filter(|_| log_json) {
            Some(fields) => format!("{{\"area\":{},{fields}\n", serde_json::json!(area)),
            None => format!("{area} {line}\n"),
        };
        io::stderr().write_all(line.as_bytes()).ok();
    }
    child.wait().await
}

#[test]
fn a_spare_copy_beside_an_areas_own_folder_is_not_run() {
    let top = tempfile::tempdir().unwrap();
    let authority = protocol::pki::Authority::create(&top.path().join("ca")).unwrap();
    for (name, id) in [("a", "area:a"), ("a.old", "area:a"), ("north", "area:b")] {
        let (own, id) = (top.path().join(name), id.parse().unwrap());
        authority.issue(&id, &own.join("identity")).unwrap();
        let config = "folder = 'input'\nstate = 'state'
            [registry]\nreplicas = ['localhost:7400']\nidentity = 'identity'";
        std::fs::write(own.join(CONFIG), config).unwrap();
    }
    assert_eq!(areas_in(top.path()).unwrap(), ["a", "north"]);
}
