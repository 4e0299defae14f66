//! What an area and an operator's gateway tell each other, and the points that the area keeps from that.

mod messages;
mod moves;
mod points;
mod row;

pub use messages::*;
pub use moves::{LastMove, NotedMove};
pub use points::{Point, Points};
pub(crate) use row::Row;
