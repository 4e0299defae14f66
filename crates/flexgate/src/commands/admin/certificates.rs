//! Making, signing and revoking certificates.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anstream::{eprintln, println};
use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use jiff::{RoundMode, Timestamp, TimestampRound, Unit};
use ledger::{RevokeAll, SetStanding, Standing, Sweep};
use protocol::calls::With;
use protocol::pki::{self, Authority};
use protocol::{Caller, Client, Connection, Credentials, Error, Grpc, Identity, Role};

use super::Order;
use crate::commands::cluster::PING_LIMIT;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the exchange's certificate authority in a new folder
    CreateCa {
        /// Where to keep its key, and its record of what it signs
        folder: PathBuf,
    },
    /// Make a key, and a request for its certificate. The key never leaves its folder
    Request {
        /// ROLE:NAME. The roles are admin, replica, scheduler, area, operator and viewer
        identity: Identity,
        /// The identity's folder. A key in use there keeps working until `accept`
        #[arg(long, value_name = "DIR")]
        keys: PathBuf,
        /// Where to write the request
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Sign a request, if it asks for exactly this identity
    Sign {
        /// ROLE:NAME, the identity that you mean to grant
        identity: Identity,
        /// The file that `request` wrote
        request: PathBuf,
        /// The authority's folder
        #[arg(long, value_name = "DIR")]
        ca: PathBuf,
        /// Where to write the certificate
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// For how many days it is valid
        #[arg(long, default_value_t = pki::DEFAULT_VALID_DAYS)]
        days: u32,
        /// The same in minutes, for one that a running process renews often
        #[arg(long, conflicts_with = "days", value_parser = clap::value_parser!(u32).range(2..))]
        minutes: Option<u32>,
    },
    /// Install a signed certificate. A running process starts using it by itself
    Accept {
        /// The file that `sign` wrote
        certificate: PathBuf,
        /// The folder in which the request was made
        #[arg(long, value_name = "DIR")]
        keys: PathBuf,
    },
    /// Request, sign and accept at once, on the authority's own machine
    Issue {
        /// ROLE:NAME, as for `request`
        identity: Identity,
        /// The authority's folder
        #[arg(long, value_name = "DIR")]
        ca: PathBuf,
        /// The identity's folder
        #[arg(long, value_name = "DIR")]
        keys: PathBuf,
    },
    /// List every certificate that the authority has signed
    Certificates {
        /// The authority's folder
        #[arg(long, value_name = "DIR")]
        ca: PathBuf,
    },
    /// Revoke an identity's certificates, with effect from the next call
    Revoke(Revocation),
}

#[derive(clap::Args)]
pub struct Revocation {
    /// ROLE:NAME
    identity: Identity,
    /// The authority's folder
    #[arg(long, value_name = "DIR")]
    ca: PathBuf,
    /// Spare this certificate, to end a rotation. Without it, an area also goes on fallback
    #[arg(long, value_name = "FILE")]
    keep: Option<PathBuf>,
    #[command(flatten)]
    order: Order,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::CreateCa { folder } => {
                Authority::create(&folder)?;
                println!("made an authority in {}", folder.display());
            }
            Self::Request {
                identity,
                keys,
                out,
            } => {
                save(&out, &pki::request(&Credentials(keys), &identity)?)?;
                println!("send {} to the exchange's administrator", out.display());
            }
            Self::Sign {
                identity,
                request,
                ca,
                out,
                days,
                minutes,
            } => {
                let life = minutes.map_or(pki::DAY * days, |it| Duration::from_mins(it.into()));
                let authority = Authority::open(&ca)?;
                let signed = with_text(&request, |text| authority.sign(text, &identity, life))?;
                save(&out, &signed)?;
                show(&pki::read_certificate(&out)?);
            }
            Self::Accept { certificate, keys } => {
                let keys = Credentials(keys);
                show(&with_text(&certificate, |text| pki::accept(&keys, text))?);
            }
            Self::Issue { identity, ca, keys } => {
                show(&Authority::open(&ca)?.issue(&identity, &keys)?.holder()?);
            }
            Self::Certificates { ca } => Authority::open(&ca)?.issued()?.iter().for_each(show),
            Self::Revoke(revocation) => revocation.run()?,
        }
        Ok(())
    }
}

impl Revocation {
    fn run(self) -> Result<()> {
        let (identity, Order { note, cluster }) = (&self.identity, &self.order);
        let authority = Authority::open(&self.ca)?;
        let connection = cluster.connection()?;
        authority.check_trusted_by(&connection.identity)?;
        let mut doomed = authority.issued()?;
        doomed.retain(|holder| holder.identity == *identity);
        let is_known = !doomed.is_empty() || self.keep.is_some();
        let mut kept = None;
        if let Some(file) = &self.keep {
            let holder = authority.holder_of(file)?;
            let foreign = || format!("{} is not a certificate of {identity}", file.display());
            ensure!(holder.identity == *identity, foreign());
            kept = Some(holder);
        }
        let is_doomed = |it: &Caller| it.identity == *identity && kept.as_ref() != Some(it);
        doomed.retain(is_doomed);
        ensure!(
            !is_doomed(&connection.identity.holder()?),
            "this would revoke the certificate that {} uses; revoke it as another administrator",
            cluster.config().display()
        );
        cluster.run(async |client| {
            if identity.role == Role::Replica && kept.is_some() {
                ensure!(
                    !shown_by_replicas(&connection).await?.iter().any(is_doomed),
                    "{identity} still shows another certificate than the one to keep; \
                     `accept` that there first, and see its log"
                );
            }
            // The authority's folder may be a copy that lacks some.
            let mut rest = all_until_now(identity, note).await?;
            rest.keep = kept.as_ref().map(|it| it.serial.clone());
            rest.keep_issued = kept.as_ref().map(|it| it.issued);
            // Nothing may be revoked until the registry accepts the one to keep.
            if kept.is_some() {
                let swept = sweep(&client, &authority, rest.clone()).await;
                swept.map_err(|it| self.with_remedy(it))?;
            }
            // By serial number too, in case one was issued by a clock that was ahead.
            for holder in doomed {
                let revoke = authority.revocation(&holder, format!("{identity}, {note}"))?;
                client.call(revoke).await?;
                println!("revoked certificate {}", holder.serial);
            }
            if identity.role == Role::Area && kept.is_none() {
                put_on_fallback(&client, &identity.name, note).await?;
            }
            if kept.is_none() {
                sweep(&client, &authority, rest).await?;
            }
            println!(
                "sign its next certificate with {}, or a copy made from now on",
                self.ca.display()
            );
            // A misspelt name must not pass for a success.
            ensure!(
                is_known,
                "{} has no record of {identity}, so check the spelling. \
                 Whatever has been issued under that name is now revoked",
                self.ca.display()
            );
            Ok(())
        })
    }

    fn with_remedy(&self, error: Error) -> anyhow::Error {
        if !error.to_string().contains("revoked already") {
            return error.into();
        }
        anyhow!(
            "{error}. If it is new, {} didn't know of the last revocation of {}, which goes on with its earlier key. \
             Run this with --keep and that earlier certificate, and then sign another request",
            self.ca.display(),
            self.identity
        )
    }
}

/// Gives the order so that it also reaches certificates that are dated ahead.
pub async fn sweep(client: &Client, authority: &Authority, order: RevokeAll) -> Result<(), Error> {
    let identity = order.identity.parse().map_err(Error::invalid)?;
    // Until the registry has judged this clock, the note is only tried. One that is dated ahead would
    // make what is signed next seem to know of orders to come.
    let tried = authority.last_revocation(&identity).and_then(|earlier| {
        let reach = authority.note_revocation(&order)?;
        authority.set_last_revocation(&identity, earlier)?;
        Ok(reach)
    });
    // A folder that can't be written must not hold up a revocation.
    let reach = tried.inspect_err(|error| {
        eprintln!("it will miss any certificate that is dated ahead and not on record: {error:#}");
    });
    let mut sweep = Sweep {
        order,
        unaware_before: reach.ok(),
    };
    sweep.order.notice = authority.notice_of(&sweep).map_err(Error::invalid)?;
    (client.call(With(sweep.order.clone(), sweep.unaware_before))).await?;
    if sweep.unaware_before.is_some() {
        (authority.note_revocation(&sweep.order)).map_err(Error::invalid)?;
    }
    Ok(())
}

async fn put_on_fallback(client: &Client, area: &str, note: &str) -> Result<()> {
    let order = SetStanding {
        area: area.to_owned(),
        standing: Standing::Revoked,
        note: note.to_owned(),
    };
    match client.order(order, client.overview().await?.revision).await {
        Ok(_) => println!("{area} is on fallback until `admin release`"),
        Err(error) if error.rule() == Some(ledger::Rule::NotEnrolled) => println!("{error}"),
        Err(error) => return Err(error.into()),
    }
    Ok(())
}

/// The order that revokes every certificate that has been issued, and none that will be. They are
/// dated in whole seconds, so this waits for the next.
pub async fn all_until_now(identity: &Identity, note: &str) -> Result<RevokeAll> {
    let up = TimestampRound::new()
        .smallest(Unit::Second)
        .mode(RoundMode::Ceil);
    let now = Timestamp::now();
    let issued_before = now.round(up)?;
    tokio::time::sleep(issued_before.duration_since(now).unsigned_abs()).await;
    Ok(RevokeAll {
        identity: identity.to_string(),
        issued_before,
        keep: None,
        keep_issued: None,
        note: note.to_owned(),
        notice: None,
    })
}

/// The certificates of the replicas that answer.
async fn shown_by_replicas(connection: &Connection) -> Result<Vec<Caller>> {
    let grpc = Grpc::new(&connection.identity, PING_LIMIT)?;
    let ask = |address: &'_ String| {
        let (grpc, address) = (&grpc, address.clone());
        tokio::time::timeout(PING_LIMIT, async move { grpc.holder(&address).await })
    };
    let addresses = protocol::Client::for_a_command(connection)?.addresses();
    let answers = join_all(addresses.iter().map(ask)).await;
    Ok(answers.into_iter().flatten().flatten().collect())
}

fn show(holder: &Caller) {
    let Caller {
        identity,
        serial,
        expires,
        ..
    } = holder;
    println!("{identity}: certificate {serial}, valid until {expires}");
}

/// Reads a file and works on its text, naming the file in any error.
pub fn with_text<T>(path: &Path, work: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let text = fs::read_to_string(path).map_err(anyhow::Error::from);
    text.and_then(|text| work(&text))
        .with_context(|| path.display().to_string())
}

pub fn save(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("can't write {}", path.display()))
}
