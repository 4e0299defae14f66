//! What an area and an operator's gateway tell each other, and the points that the area keeps from that.

mod messages;
mod points;
mod row;

pub use messages::*;
pub use points::{LastMove, Point, Points};
pub(crate) use row::Row;
