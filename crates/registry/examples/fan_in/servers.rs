//! The server processes of one run.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use flexgate_registry::{Config, History, Peer};
use protocol::calls::Ping;
use protocol::pki::Authority;
use protocol::{Client, Connection, Credentials, Identity, Role};
use tokio::net::TcpSocket;
use tokio::process::{Child, Command};

/// Dropping it ends them.
#[derive(Default)]
pub struct Servers(Vec<Child>);

impl Servers {
    pub fn start(&mut self, command: &mut Command) -> Result<()> {
        self.0.push(command.kill_on_drop(true).spawn()?);
        Ok(())
    }

    pub fn ids(&self) -> Vec<u32> {
        self.0.iter().filter_map(Child::id).collect()
    }

    pub fn cpu_ms(&self) -> Result<f64> {
        cpu_ms(&self.ids())
    }

    /// The most memory that any one of them has held, in MB.
    pub fn peak_memory(&self) -> Result<(&'static str, f64)> {
        let mut peak = 0.0_f64;
        for id in self.0.iter().map(Child::id) {
            let status =
                std::fs::read_to_string(format!("/proc/{}/status", id.context("it died")?))?;
            let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
            let kibibytes: f64 = line
                .context("no peak")?
                .trim_end_matches("kB")
                .trim()
                .parse()?;
            peak = peak.max(kibibytes * 1024.0 / 1e6);
        }
        Ok(("peak memory of a server, MB", peak))
    }

    pub async fn kill_last(&mut self) -> Result<()> {
        self.kill(self.0.len() - 1).await
    }

    /// By its place among those that run.
    pub async fn kill(&mut self, place: usize) -> Result<()> {
        Ok(self.0.remove(place).kill().await?)
    }

    pub async fn stop(self) -> Result<()> {
        for mut server in self.0 {
            server.kill().await?;
        }
        Ok(())
    }
}

/// The keys, folders and addresses of a cluster on this machine.
pub struct Site {
    pub servers: Servers,
    /// For the replicas that start from now on.
    pub history: Option<History>,
    /// Their cores, as for `taskset -c`.
    pub cores: Option<String>,
    /// Another build of this program, to run them.
    pub program: Option<PathBuf>,
    folder: PathBuf,
    authority: Authority,
    addresses: Vec<SocketAddr>,
    _held: Vec<TcpSocket>,
}

impl Site {
    pub fn new(folder: &Path, replicas: usize) -> Result<Self> {
        let (_held, addresses) = reserve_addresses(replicas)?;
        Ok(Self {
            servers: Servers::default(),
            history: None,
            cores: None,
            program: None,
            folder: folder.to_owned(),
            authority: Authority::create(&folder.join("authority"))?,
            addresses,
            _held,
        })
    }

    pub fn addresses(&self) -> Vec<String> {
        self.addresses.iter().map(SocketAddr::to_string).collect()
    }

    pub fn state(&self, id: usize) -> PathBuf {
        self.folder.join(format!("state-{id}"))
    }

    pub fn start(&mut self, id: usize) -> Result<()> {
        self.start_dialling(id, self.addresses())
    }

    /// It reaches the replicas at these addresses.
    pub fn start_dialling(&mut self, id: usize, addresses: Vec<String>) -> Result<()> {
        let peers = (1..).zip(addresses);
        let config = serde_json::to_string(&Config {
            id: id as u64,
            listen: self.addresses[id - 1],
            state: self.state(id),
            metrics: None,
            reserve_mb: None,
            payloads_given_up: None,
            history: self.history.clone(),
            identity: self.issue(Role::Replica, &format!("registry-{id}"))?,
            replicas: peers.map(|(id, address)| Peer { id, address }).collect(),
        })?;
        let program = self
            .program
            .clone()
            .map_or_else(std::env::current_exe, Ok)?;
        let mut command = Command::new(&program);
        if let Some(cores) = &self.cores {
            command = Command::new("taskset");
            command.args(["-c", cores]).arg(program);
        }
        self.servers.start(command.args(["--serve", &config]))
    }

    /// How long it is until a replica serves, and lacks nothing.
    pub async fn until_whole(&self, admin: &Client, id: usize) -> Duration {
        let (began, address) = (Instant::now(), self.addresses[id - 1].to_string());
        let ping = || admin.call_at(&address, Ping {});
        while !(ping().await).is_ok_and(|it| it.serving && it.payloads_missing == 0) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        began.elapsed()
    }

    pub fn connect(&self, role: Role, name: &str) -> Result<Client> {
        self.connect_to(self.addresses(), role, name)
    }

    pub fn connect_to(&self, replicas: Vec<String>, role: Role, name: &str) -> Result<Client> {
        Client::connect(&self.connection(replicas, role, name)?)
    }

    pub fn connection(&self, replicas: Vec<String>, role: Role, name: &str) -> Result<Connection> {
        Ok(Connection {
            replicas,
            identity: self.issue(role, name)?,
            history: None,
            sync_history: false,
            rehearsal: false,
        })
    }

    fn issue(&self, role: Role, name: &str) -> Result<Credentials> {
        let folder = self.folder.join(name);
        match folder.exists() {
            true => Ok(Credentials(folder)),
            false => self.authority.issue(&Identity::new(role, name), &folder),
        }
    }
}

/// Addresses that stay out of other programs' reach while the sockets are held. A server can still
/// listen on them.
pub fn reserve_addresses(count: usize) -> Result<(Vec<TcpSocket>, Vec<SocketAddr>)> {
    let reserve = |_| {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = socket.local_addr()?;
        Ok((socket, address))
    };
    (0..count).map(reserve).collect()
}

/// The CPU time that these processes have used so far.
pub fn cpu_ms(ids: &[u32]) -> Result<f64> {
    let mut ticks = 0.0;
    for id in ids {
        let stat = std::fs::read_to_string(format!("/proc/{id}/stat"))?;
        let (_, fields) = stat.rsplit_once(')').context("no name")?;
        for time in fields.split_whitespace().skip(11).take(2) {
            ticks += time.parse::<f64>()?;
        }
    }
    Ok(ticks * 10.0)
}
