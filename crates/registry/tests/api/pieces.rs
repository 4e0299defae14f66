//! Schedules that are published in pieces.

use std::num::NonZeroUsize;

use bytes::Bytes;
use ledger::{Frozen, Rule};
use protocol::calls::{AwaitDraft, MAX_MESSAGE_BYTES, Offer, ReadSchedule, StorePiece};
use protocol::{Client, Error, Span};
use summary::{Digest, Head, Schedule};

use crate::exchange::*;

fn with_grid(frozen: &Frozen, grid: Vec<u8>) -> Schedule {
    let plain = schedule(frozen, |_| {});
    let (header, parts) = (plain.header().clone(), plain.parts().into());
    Schedule::with_grid(header, parts, grid, Default::default())
}

async fn offer(scheduler: &Client, head: &Head) -> Result<(), Error> {
    let offer = Offer {
        refreezes: 0,
        payload: head.encode().into(),
        inputs: None,
    };
    scheduler.call(offer).await.map(drop)
}

async fn store(scheduler: &Client, piece: &[u8]) -> Result<(), Error> {
    let (refreezes, payload) = (0, Bytes::copy_from_slice(piece));
    let stored = scheduler.call(StorePiece {
        refreezes,
        payload,
        is_draft: false,
    });
    stored.await.map(drop)
}

#[tokio::test]
async fn everyone_reads_what_they_would_of_the_whole_in_either_form() {
    let exchange = Exchange::new().await;
    let (area, _session) = exchange.ready("a").await;
    let scheduler = exchange.client("scheduler:1").sharing_by(NonZeroUsize::MIN);
    let frozen = scheduler.close(1).await.unwrap();
    let whole = with_grid(&frozen, (0..2_500_000).map(|it| (it / 999) as u8).collect());
    for _ in 0..2 {
        scheduler.publish(&frozen, &whole).await.unwrap();
    }
    let rival = scheduler
        .publish(&frozen, &with_grid(&frozen, vec![1]))
        .await;
    assert_eq!(rival.unwrap_err().rule(), Some(Rule::Cycle));
    // Unused uploads are removed two cycles on, and these push it out of memory.
    for cycle in 2..8 {
        close_and_publish(&scheduler, cycle).await;
    }
    assert_eq!(
        area.receive("a", 1).await.unwrap(),
        whole.delivery("a").unwrap()
    );
    for (client, expected) in [(&scheduler, &whole), (&area, &whole.for_parties())] {
        assert!(client.schedule(1).await.unwrap() == *expected);
        // As a client of 0.5.0 asks.
        let read = client.call(ReadSchedule { cycle: 1 }).await.unwrap();
        assert!(read.payload == expected.encode() && read.schedule_id == whole.id());
    }
    let (head, _) = whole.split(1);
    let stored = scheduler
        .cycles(Span::ALL)
        .await
        .unwrap()
        .remove(0)
        .schedule
        .unwrap()
        .payload;
    assert_eq!(stored, Digest::of(&head.encode()));
    for private in [stored, head.slices[0]] {
        assert!(matches!(
            area.fetch(&[private]).await,
            Err(Error::NotFound(_))
        ));
    }
}

#[tokio::test]
async fn one_too_large_for_a_message_is_published_and_read() {
    let exchange = Exchange::new().await;
    let scheduler = exchange.client("scheduler:1");
    let frozen = scheduler.close(1).await.unwrap();
    let whole = with_grid(&frozen, vec![7; MAX_MESSAGE_BYTES + 1]);
    scheduler.publish(&frozen, &whole).await.unwrap();
    assert!(scheduler.schedule(1).await.unwrap() == whole);
    let read = scheduler.call(ReadSchedule { cycle: 1 }).await.unwrap();
    assert_eq!(read.payload, whole.withholding_grid().encode());
}

#[tokio::test]
async fn a_head_is_refused_unless_its_pieces_are_stored_sound_and_all_of_it() {
    let exchange = Exchange::new().await;
    let _ready = exchange.ready("a").await;
    let scheduler = exchange.client("scheduler:1");
    let frozen = scheduler.close(1).await.unwrap();
    let (head, pieces) = with_grid(&frozen, vec![1]).split(1);
    assert!(matches!(
        offer(&scheduler, &head).await,
        Err(Error::NotFound(_))
    ));
    let (other, others) = with_grid(&frozen, vec![2]).split(1);
    for piece in pieces.iter().chain(&others) {
        store(&scheduler, piece).await.unwrap();
    }
    let spoilers: [&dyn Fn(&mut Head); 5] = [
        &|it| _ = it.shares.pop(),
        &|it| it.shares.swap(0, 1),
        &|it| it.shares[2] = it.slices[0],
        &|it| it.slices = other.slices.clone(),
        &|it| it.id = other.id,
    ];
    for spoil in spoilers {
        let mut wrong = head.clone();
        spoil(&mut wrong);
        assert!(matches!(
            offer(&scheduler, &wrong).await,
            Err(Error::Invalid(_))
        ));
    }
    let fewer = schedule(&frozen, |parts| drop(parts.pop())).split(1).0;
    assert_eq!(
        offer(&scheduler, &fewer).await.unwrap_err().rule(),
        Some(Rule::Schedule)
    );

    // Its bytes reach the disks as an input file, so only the replica that publishes can check them.
    let (outside, shares) = schedule(&frozen, |parts| parts[0].setpoints[0][0] = 99.0).split(1);
    let refusal = store(&scheduler, &shares[0]).await.unwrap_err();
    assert!(refusal.to_string().contains("area a: period"), "{refusal}");
    let changes = crate::inputs::changes([("share", Some(&shares[0]))]);
    scheduler.deliver_inputs(0, changes).await.unwrap();
    assert_eq!(offer(&scheduler, &outside).await.unwrap_err(), refusal);
    offer(&scheduler, &head).await.unwrap();
}

#[tokio::test]
async fn a_draft_reaches_only_its_own_area_and_binds_nobody() {
    let exchange = Exchange::new().await;
    let (area, _session) = exchange.ready("a").await;
    let scheduler = exchange.client("scheduler:1").sharing_by(NonZeroUsize::MIN);
    let frozen = scheduler.close(1).await.unwrap();
    let asking = |mw| schedule(&frozen, |parts| parts[0].setpoints[0][0] = mw);
    let ask = |of: &str| {
        area.call(AwaitDraft {
            area: of.into(),
            cycle: 1,
            wait_ms: 0,
        })
    };
    let outside = scheduler.offer_draft(&frozen, asking(99.0).parts()).await;
    assert_eq!(outside.unwrap_err().rule(), Some(Rule::Schedule));
    assert!(matches!(ask("a").await, Err(Error::NotFound(_))));

    let (draft, last) = (asking(5.0), asking(6.0));
    let (heard, offered) = tokio::join!(
        area.await_draft("a", 1),
        scheduler.offer_draft(&frozen, draft.parts())
    );
    assert_eq!((heard.as_ref(), offered), (draft.part("a"), Ok(())));
    assert!(matches!(ask("b").await, Err(Error::Denied(_))));
    assert!(matches!(
        area.receive("a", 1).await,
        Err(Error::NotFound(_))
    ));

    // The other two areas' shares are the draft's.
    scheduler.publish(&frozen, &last).await.unwrap();
    assert_eq!(area.receive("a", 1).await.ok(), last.delivery("a"));
    assert!(scheduler.schedule(1).await.unwrap() == last);
}
