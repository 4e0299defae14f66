//! Reads the log as 0.5.0 saved it. Its rows keep their order, below all numbered ones.

use std::io;

use disk::{Disk, Format};
use jiff::{SignedDuration, Timestamp};
use ledger::Rank;

use super::book::{Book, Row, Stage};
use super::{FORMAT, MeterRows, REPEATS, REPEATS_FORMAT};

/// Its figure, when it was accepted, and the registry's fallback once that had it.
type Dated = ([f64; 2], Timestamp, Option<Timestamp>);
/// The boot, the time by that and by the wall clock, and bounds on the registry's time, if known.
type Arrival = (u64, (SignedDuration, Timestamp), Option<[Timestamp; 2]>);
type Hour = (
    Vec<(Timestamp, Dated)>,
    Vec<(Timestamp, ([f64; 2], Arrival))>,
);

fn first(format: Format) -> Format {
    Format {
        version: 1,
        ..format
    }
}

pub fn load_hour(book: &mut Book, disk: &dyn Disk, path: &str) -> io::Result<()> {
    let (dated, undated): Hour = first(FORMAT).load(disk, path)?.unwrap_or_default();
    for (at, (exchange, accepted, sent_under)) in dated {
        let (rank, stage) = (
            Rank::Timed(accepted),
            sent_under.map_or(Stage::New, Stage::Sent),
        );
        book.put(
            at,
            Row {
                exchange,
                rank,
                stage,
            },
        );
    }
    (undated.into_iter()).for_each(|(at, (exchange, arrival))| take(book, at, exchange, arrival));
    Ok(())
}

pub fn load_repeats(book: &mut Book, disk: &dyn Disk) -> io::Result<()> {
    let repeats: Option<Option<(MeterRows, Arrival)>> =
        first(REPEATS_FORMAT).load(disk, REPEATS)?;
    if let Some((rows, arrival)) = repeats.flatten() {
        (rows.into_iter()).for_each(|(at, exchange)| take(book, at, exchange, arrival));
    }
    book.has_unsaved_repeats = true;
    Ok(())
}

/// For a row that had yet to be dated. It counts as having come as early as it may have.
fn take(book: &mut Book, at: Timestamp, exchange: [f64; 2], (_, (_, wall), bounds): Arrival) {
    let rank = Rank::Timed(bounds.map_or(wall, |it| it[0]));
    if book.rank(at) < Some(rank) {
        let stage = Stage::New;
        book.put(
            at,
            Row {
                exchange,
                rank,
                stage,
            },
        );
    }
}
