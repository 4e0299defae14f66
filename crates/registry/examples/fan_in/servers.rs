//! The server processes of one run.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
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

    pub async fn stop(self) -> Result<()> {
        for mut server in self.0 {
            server.kill().await?;
        }
        Ok(())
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
