//! The same burst against etcd, with its default syncs, and without TLS.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use tokio::process::Command;
use tonic::client::Grpc;
use tonic::transport::{Channel, Endpoint};
use tonic_prost::ProstCodec;

use crate::servers::{Servers, reserve_addresses};
use crate::{Figures, burst};

#[derive(prost::Message)]
struct Put {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(bytes = "bytes", tag = 2)]
    value: Bytes,
}

pub async fn run(
    program: &Path,
    folder: &Path,
    members: usize,
    values: &[Bytes],
) -> Result<Figures> {
    let (_held, addresses) = reserve_addresses(2 * members)?;
    let urls: Vec<_> = addresses.iter().map(|it| format!("http://{it}")).collect();
    let (for_peers, for_clients) = urls.split_at(members);
    let cluster: Vec<_> = (0..members)
        .map(|n| format!("m{n}={}", for_peers[n]))
        .collect();
    let mut servers = Servers::default();
    for n in 0..members {
        let mut etcd = Command::new(program);
        etcd.current_dir(folder).stderr(Stdio::null()).args([
            format!("--name=m{n}"),
            format!("--initial-cluster={}", cluster.join(",")),
            format!("--listen-peer-urls={}", for_peers[n]),
            format!("--initial-advertise-peer-urls={}", for_peers[n]),
            format!("--listen-client-urls={}", for_clients[n]),
            format!("--advertise-client-urls={}", for_clients[n]),
        ]);
        servers.start(&mut etcd)?;
    }
    let mut channels = Vec::new();
    for url in for_clients.iter().cycle().take(values.len() + 1) {
        let apart = channels.is_empty().then(|| burst::APART.enter());
        let channel = Endpoint::new(url.clone())?.connect_lazy();
        drop(apart);
        while put(channel.clone(), "ready".into(), Bytes::new())
            .await
            .is_err()
        {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        channels.push(channel);
    }
    let upload =
        |(n, value): (usize, &Bytes)| put(channels[n + 1].clone(), n.to_string(), value.clone());
    let small_write = |_| put(channels[0].clone(), "small".into(), Bytes::new());
    let mut figures = burst::run(values.iter().enumerate().map(upload), small_write).await?;
    figures.push(servers.peak_memory()?);
    servers.stop().await?;
    Ok(figures)
}

async fn put(channel: Channel, key: String, value: Bytes) -> Result<()> {
    let mut client = Grpc::new(channel);
    client.ready().await?;
    let (request, path) = (
        tonic::Request::new(Put { key, value }),
        "/etcdserverpb.KV/Put".parse()?,
    );
    client
        .unary(request, path, ProstCodec::<Put, ()>::default())
        .await?;
    Ok(())
}
