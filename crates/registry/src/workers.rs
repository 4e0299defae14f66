//! A replica's standing tasks. Without one of them it would look well and not be, so it must stop.

use std::future::pending;
use std::io;

use futures::future::try_join_all;
use tokio::task::JoinHandle;

#[derive(Default)]
pub struct Workers(Vec<JoinHandle<()>>);

impl Workers {
    pub fn spawn(&mut self, work: impl Future + Send + 'static) {
        self.0.push(tokio::spawn(async { _ = work.await }));
    }

    /// Returns only if one of them panics.
    pub async fn crash(self) -> io::Error {
        match try_join_all(self.0).await {
            Err(crash) => io::Error::other(crash),
            Ok(_) => pending().await,
        }
    }
}

#[tokio::test]
async fn a_panic_is_noticed_though_others_end_or_go_on() {
    let mut workers = Workers::default();
    workers.spawn(pending::<()>());
    workers.spawn(async {});
    workers.spawn(async { panic!("a bug") });
    assert!(workers.crash().await.to_string().contains("a bug"));
}
