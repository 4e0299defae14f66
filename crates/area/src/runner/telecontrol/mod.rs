//! Answers an operator's gateway, which holds the area's own key as its other copy does.

mod last_move_file;
mod readings;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protocol::pair::{Link, Listener};
use station::state::Event;
use station::status::UNSAFE_BAND;
use station::telecontrol::{
    MARK, Outlook, Picture, Readings, Receipt, Request, Switchgear, local_address,
};
use summary::Digest;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use last_move_file::LastMoveFile;

use super::StationRunner;

/// How long a look waits for news. Each answer shows that the area still keeps its outputs true.
const HOLD: Duration = Duration::from_millis(500);

pub(crate) struct RequestServer {
    station: Arc<StationRunner>,
    /// One look and one delivery at a time, so a stuck disk holds two threads.
    turns: [Arc<Mutex<()>>; 2],
    last_move_file: Option<LastMoveFile>,
}

impl RequestServer {
    pub fn new(station: Arc<StationRunner>) -> Self {
        Self {
            last_move_file: LastMoveFile::open(&station),
            station,
            turns: Default::default(),
        }
    }

    pub async fn serve_locally(&self) -> Infallible {
        let Some(last_move_file) = &self.last_move_file else {
            return self.listen().await;
        };
        tokio::select! {
            never = self.listen() => never,
            never = last_move_file.keep(&self.station) => never,
        }
    }

    /// An area runs on without it, since most have no gateway.
    async fn listen(&self) -> Infallible {
        let config = &self.station.config;
        let serve = async {
            let link = Link::new(&config.registry)?;
            let listener = Listener::bind(&local_address(&config.state)?).await?;
            anyhow::Ok(link.serve(&listener, |it| self.answer(it)).await)
        };
        let Err(error) = serve.await;
        let cause = error.root_cause().to_string();
        tracing::warn!("no gateway on this machine can reach it: {cause}");
        std::future::pending().await
    }

    /// Whatever isn't a gateway's request is the other copy's.
    pub async fn answer(&self, request: Bytes) -> Bytes {
        let Some(json) = request
            .strip_prefix(MARK)
            .filter(|_| !self.station.has_left())
        else {
            return self.station.answer(request).await;
        };
        let reply = match serde_json::from_slice(json) {
            Ok(Request::Look { seen, masters }) => {
                masters
                    .into_iter()
                    .for_each(|it| self.station.post.send(Event::Masters(it)));
                serde_json::to_vec(&self.await_news(seen).await)
            }
            Ok(Request::Take(readings)) => serde_json::to_vec(&self.take(readings).await),
            Err(error) => serde_json::to_vec(&Receipt::Err(error.to_string())),
        };
        reply.expect("it is plain data").into()
    }

    async fn take(&self, readings: Readings) -> Receipt {
        let turn = self.turns[1].clone().lock_owned();
        match readings {
            Readings::Switchgear(told) => self.take_switchgear(told.into()).await,
            Readings::Meter(rows) => {
                let turn = turn.await;
                let take = move |it: &StationRunner| (it.take_meter(rows), turn).0;
                self.station.blocking(take).await
            }
            Readings::Charges(rows) => {
                let turn = turn.await;
                let take = move |it: &StationRunner| (it.take_charges(&rows), turn).0;
                self.station.blocking(take).await
            }
        }
    }

    /// The states count at once, and are acknowledged when they are saved.
    async fn take_switchgear(&self, told: Arc<Switchgear>) -> Receipt {
        let mut stepped = self.station.stepped.subscribe();
        self.station.post.send(Event::Points(told.clone()));
        loop {
            let told = told.clone();
            if let Some(receipt) = self.station.ask(move |it| it.receipt(&told)).await {
                return receipt;
            }
            _ = stepped.changed().await;
        }
    }

    async fn await_news(&self, seen: Option<Digest>) -> Outlook {
        let (came, due) = (self.station.now().steady, Instant::now() + HOLD);
        let mut stepped = self.station.stepped.subscribe();
        let mut status = self.station.status.subscribe();
        loop {
            let turn = Arc::new(self.turns[0].clone().lock_owned().await);
            let look = move |station: &StationRunner, is_stopped| {
                let _turn = &turn;
                station.outlook(came, seen, is_stopped)
            };
            let outlook = self.station.between_writings(look).await;
            if outlook.picture.is_some() || Instant::now() >= due {
                return outlook;
            }
            tokio::select! {
                _ = stepped.changed() => {}
                _ = status.changed() => {}
                () = sleep_until(due) => {}
            }
        }
    }
}

impl StationRunner {
    /// It blocks.
    fn outlook(&self, came: Duration, seen: Option<Digest>, is_stopped: bool) -> Outlook {
        let ((asked_at, mut picture), mandate) =
            self.step(|state| (state.picture(came), state.mandate(came)));
        if is_stopped {
            picture = Picture::default();
        }
        let status = self.status.borrow();
        let shortfall_mw = status.alarm.as_ref().map_or(0.0, |it| it.shortfall_mw);
        let picture = Picture {
            result: status.result,
            has_summary: status.saved.is_some(),
            has_alarm: status.danger().is_some(),
            has_trouble: status.trouble().is_some(),
            has_unsafe_band: status.warnings.contains_key(UNSAFE_BAND),
            // JSON has no infinity.
            shortfall_mw: (shortfall_mw as f32).min(f32::MAX),
            ..picture
        };
        let digest = Digest::of(&postcard::to_stdvec(&picture).expect("it is plain data"));
        Outlook {
            asked_at,
            mandate,
            digest,
            picture: (seen != Some(digest)).then_some(picture),
        }
    }
}
