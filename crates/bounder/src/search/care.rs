//! When the careful pass starts and stops. Safety doesn't depend on anything here.
//!
//! The *gap* is how far the hull reaches beyond the set that is offered, since that becomes `error_mva`. In deciding
//! whether to start, and in a patient pass, the hints' exchanges stand in for it. Lengths are shares of the hull's diameter.

use certificate::physics::disc::abs;
use summary::polygon::Polygon;

use super::aims::gap;
use crate::polygon::Curve;

/// Ceilings that cost more than this call for the pass. They cost 0.1 to 0.4% on ordinary networks, and 1 to 13% on strained ones.
const MOST_SLACK: f64 = 0.006;
/// The least gap that is worth one stage, and more.
const LEAST_GAPS: [f64; 2] = [0.02, 0.03];
/// A stage pays if it takes this share off the hull's area, or this much off the gap.
const LEAST_AREA: f64 = 0.01;
const LEAST_GAIN: f64 = 0.0025;
/// Prices have not settled while all their bounds pass this far beyond the gap's corner.
const UNSETTLED: f64 = 0.003;
/// For this many stages, such prices may even stray further.
const ERRATIC_STAGES: usize = 2;
/// In a street grid they take up to this many to move the gap at all, which is to below this share of itself.
const WAITING_STAGES: usize = 5;
const UNMOVED: f64 = 0.85;
/// In a street grid, a first stage that leaves less than this share of the gap has done nearly all that any will.
const SETTLED_GRID: f64 = 0.75;

/// A patient pass goes on while the gap is over this, and on a wide band for this many stages anyway.
const WIDE_GAP: f64 = 0.04;
const WIDE_STAGES: usize = 5;

/// A hasty bound is content with this gap. It is two thirds of the error at which the console raises an alarm.
const LARGE_GAP: f64 = 0.1;
/// Ceilings that cost less than this leave the pass little to win. A large gap is then the set's own, as near a knee.
const LARGE_SLACK: f64 = 0.04;
/// Just under the console's alarm.
const NEAR_ALARM: f64 = 0.145;

/// Whether the pass is worth its time even in haste. `slack` is as for [`Care::starts`].
pub fn is_pressing(slack: f64, hull: &Polygon, outline: &Polygon) -> bool {
    let diameter = hull.diameter();
    is_worth_it(slack / diameter, gap(hull, outline).0 / diameter)
}

/// Both are shares of the set's width. A small gain counts too, if it may spare an alarm.
fn is_worth_it(slack: f64, gap: f64) -> bool {
    slack > LARGE_SLACK && gap > LARGE_GAP || (NEAR_ALARM..NEAR_ALARM + LARGE_SLACK).contains(&gap)
}

/// How readily the careful pass runs. It takes several times as long as the first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Care {
    Usual,
    /// As up to 0.3.0, whose bounds `check` must find again.
    Patient,
}

impl Care {
    /// `slack` is about the most that the ceilings add to a hint's bound.
    pub fn starts(self, slack: f64, hull: &Polygon, outline: &Polygon) -> bool {
        let diameter = hull.diameter();
        slack > MOST_SLACK * diameter
            && (self == Self::Patient || gap(hull, outline).0 >= LEAST_GAPS[0] * diameter)
    }
}

/// What sets an area's careful passes apart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Strain {
    Ordinary,
    WideBand,
    /// Most of its lines are in loops. They have no caps to fit, and a round costs several times as much.
    StreetGrid,
}

/// What the stages of one pass have done.
pub struct Progress<'a> {
    care: Care,
    strain: Strain,
    outline: &'a Polygon,
    stages: usize,
    /// The first gap, if the first stage left a street grid's prices unsettled.
    awaited: Option<f64>,
    /// After the last stage: the hull's area, its gap, and that stage's bounds.
    area: f64,
    gap: f64,
    curves: Vec<Curve>,
}

impl<'a> Progress<'a> {
    pub fn new(care: Care, strain: Strain, hull: &Polygon, outline: &'a Polygon) -> Self {
        Self {
            care,
            strain,
            outline,
            stages: 0,
            awaited: None,
            area: hull.area(),
            gap: gap(hull, outline).0,
            curves: Vec::new(),
        }
    }

    /// Takes a stage's bounds and what they left of the hull, and says whether another is worth its time.
    ///
    /// A gap that stays may be the set's own, as under forecast error. The bounds then touch its corner.
    pub fn goes_on(&mut self, curves: &[Curve], hull: &Polygon) -> bool {
        let ((left, corner), diameter) = (gap(hull, self.outline), hull.diameter());
        let [room, last_room] = [curves, &self.curves].map(|curves| {
            let rooms = curves
                .iter()
                .map(|it| -it.excess(corner) / abs(it.direction));
            rooms.fold(f64::MAX, f64::min)
        });
        self.stages += 1;
        let is_settling =
            room > UNSETTLED * diameter && (room < last_room || self.stages <= ERRATIC_STAGES);
        if self.stages == 1 && self.strain == Strain::StreetGrid && is_settling {
            self.awaited = Some(self.gap);
        }
        let is_waiting =
            self.stages < WAITING_STAGES && self.awaited.is_some_and(|it| left > UNMOVED * it);
        let is_wide = self.strain == Strain::WideBand;
        let may_close = match self.care {
            Care::Patient => left > WIDE_GAP * diameter || is_wide && self.stages < WIDE_STAGES,
            Care::Usual
                if self.strain == Strain::StreetGrid
                    && self.stages == 1
                    && !is_settling
                    && left < SETTLED_GRID * self.gap =>
            {
                return false;
            }
            Care::Usual => {
                let is_closing = self.gap - left > LEAST_GAIN * diameter;
                left > LEAST_GAPS[1] * diameter && (is_closing || is_settling || is_waiting)
                    || is_wide && self.stages < ERRATIC_STAGES
            }
        };
        let has_shrunk = hull.area() < (1.0 - LEAST_AREA) * self.area;
        (self.area, self.gap, self.curves) = (hull.area(), left, curves.to_vec());
        has_shrunk || may_close
    }
}

#[test]
fn a_hasty_bound_takes_the_pass_that_may_spare_an_alarm() {
    let found = [0.05, 0.12, 0.152, 0.3].map(|gap| is_worth_it(0.02, gap));
    assert_eq!(found, [false, false, true, false]);
}
