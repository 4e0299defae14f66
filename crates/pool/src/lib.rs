//! Runs an operator's areas on a pool of machines. Each area is one process, with two copies on any two.
//!
//! The pool has no leader. The registry settles which copy is active, and that copy alone changes the area's
//! two machines. So nothing here bears on safety: a machine only starts processes, brings folders, tells the
//! others what it has, and asks its own active areas to move.
//!
//! ```text
//! client -> api -> peers -> any machine's api -> an area's socket
//!           view <- each machine's report <- its areas' standings
//!           view -> steering -> this machine's active areas
//! ```

mod api;
mod control;
mod detour;
mod folders;
pub mod http;
mod key;
mod lack;
mod left;
mod machine;
mod orders;
mod overview;
mod parcel;
mod peers;
pub mod placement;
mod relief;
mod report;
pub mod routes;
mod settings;
mod speed;
mod view;

pub use control::Control;
pub use detour::Detour;
pub use folders::{CONFIG, areas_in, configs_at};
pub use lack::{Holding, Lack, Remedy};
pub use machine::{Membership, Options, Seat, run};
pub use orders::{Duty, Order, Orders};
pub use overview::{AreaState, MachineState, Overview};
pub use peers::Peers;
pub use report::{Copy, Outputs, Report, Standing};
pub use settings::{Directory, SETTINGS, Settings, init};
pub use speed::Speed;
pub use view::{Sight, View};
