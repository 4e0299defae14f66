//! A `select!` polls all its branches whenever one is woken. An area is one task with some sixty of them.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

struct Flag {
    is_woken: AtomicBool,
    parent: AtomicWaker,
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, SeqCst);
        self.parent.wake();
    }
}

pub trait Branch: Future + Sized {
    /// For a long-lived branch of a `select!`. It is then polled only once it has been woken itself.
    fn if_woken(self) -> impl Future<Output = Self::Output> {
        let mut branch = Box::pin(self);
        let flag = Arc::new(Flag {
            is_woken: true.into(),
            parent: AtomicWaker::new(),
        });
        let waker = Waker::from(flag.clone());
        poll_fn(move |context| {
            flag.parent.register(context.waker());
            match flag.is_woken.swap(false, SeqCst) {
                true => branch.as_mut().poll(&mut Context::from_waker(&waker)),
                false => Poll::Pending,
            }
        })
    }
}

impl<F: Future> Branch for F {}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn a_branch_is_polled_at_its_start_and_when_woken_but_not_for_a_neighbour() {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let (mut receiver, mut polls) = (pin!(receiver), 0);
        let quiet = poll_fn(|context| {
            polls += 1;
            receiver.as_mut().poll(context)
        });
        let busy = async {
            for _ in 0..100 {
                yield_now().await;
            }
            std::thread::spawn(|| sender.send(7));
        };
        let (received, ()) = tokio::join!(quiet.if_woken(), busy.if_woken());
        assert_eq!((received, polls), (Ok(7), 2));
    }
}
