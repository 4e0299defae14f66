//! Generates synthetic fleets and their drills. The same options always give the same files.

mod area;
pub mod around;
pub mod events;
mod fleet;
mod folder;
mod market;
mod secure;
pub mod summaries;
pub mod transmission;
mod weather;

pub use area::{AreaKind, AreaSpec, BUSES, Mix, area};
pub use fleet::{Fleet, Options, Tie};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// One of a seed's independent streams, so that drawing more from one leaves the others alone.
fn stream(seed: u64, stream: u64) -> ChaCha8Rng {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(stream);
    random
}

/// Five significant digits, as people write figures.
fn rounded(value: f64) -> f64 {
    format!("{value:.4e}")
        .parse()
        .expect("a formatted number can be parsed")
}

/// A CSV file in memory.
fn csv(
    header: &[&str],
    fill: impl FnOnce(&mut grid::table::Writer<Vec<u8>>) -> std::io::Result<()>,
) -> Vec<u8> {
    let write = || {
        let mut writer = grid::table::Writer::new(Vec::new(), header)?;
        fill(&mut writer)?;
        writer.finish()
    };
    write().expect("memory accepts any bytes")
}
