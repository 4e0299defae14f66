//! How steep a row's l can be in the tube. From a blend to any state of the tube, exactly,
//!
//! ```text
//! y_l = Re(γ* y_F) - η y_w - variance,   γ = (2 F + y_F) / w,   η = |F|² / (w w_blend)
//! ```
//!
//! where F is the blend's. Between two states the same holds, with both their y_F in γ and one in η.

use crate::physics::lanes::{FORMULA_ROUNDING, UNDERFLOW};
use crate::physics::model::Model;
use crate::physics::terms::Range;

/// No squared voltage in the tube is further above its blend's than this. A tree's gains don't depend
/// on that. A mesh's do, so a network that has one gets the second.
pub const TREE_RISE: f32 = 1.0;
pub const RISE: f32 = 0.5;

pub fn most_rise(model: &Model) -> f32 {
    if model.meshes.is_empty() {
        TREE_RISE
    } else {
        RISE
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Gain {
    /// A box that holds γ, along the row's axis and across it.
    pub centre: [f32; 2],
    pub half_widths: [f32; 2],
    /// The most of |γ|, and of η.
    pub per_flow: f32,
    pub per_square: f32,
}

/// One row's range, rounded outwards.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// Over the blends: the most of |F|/w and of the root of l, and the least and the most w.
    pub ratio: f32,
    pub current: f32,
    pub squares: [f32; 2],
    roots: [f32; 2],
    /// The most of 1/w in the tube, and of the blend's w over that w.
    pub inverse: f32,
    pub growth: f32,
    round_up: f32,
}

impl Bounds {
    /// For a row with no flow, whose w falls by at most `fall` in the tube.
    pub fn new(squares: [f32; 2], fall: f32, round_up: f32) -> Self {
        // A tube that comes near a voltage of zero gets no finite gains.
        let floor = if squares[0] > 2.0 * fall {
            squares[0] - fall
        } else {
            0.0
        };
        Self {
            ratio: 0.0,
            current: 0.0,
            squares,
            roots: squares.map(f32::sqrt),
            inverse: round_up / floor,
            growth: squares[0] * (round_up / floor),
            round_up,
        }
    }

    #[inline(always)]
    pub fn with_flow(self, ratio: f32, current: f32) -> Self {
        let [ratio, current] = [ratio, current].map(|most| most * self.round_up + UNDERFLOW);
        Self {
            ratio,
            current,
            ..self
        }
    }

    pub fn of_lane(range: &Range, lane: usize, fall: f32, round_up: f32) -> Self {
        let squares = range.squares.each_ref().map(|it| it.0[lane]);
        Self::new(squares, fall, round_up).with_flow(range.ratio.0[lane], range.current.0[lane])
    }

    /// The greatest |F| of a blend, and its greatest l.
    #[inline(always)]
    pub fn most_flow(self) -> f32 {
        self.current * self.roots[1]
    }

    #[inline(always)]
    pub fn loss(self) -> f32 {
        self.current * self.current
    }

    /// The most that rounding u moves the variance.
    #[inline(always)]
    pub fn loss_noise(self) -> f32 {
        FORMULA_ROUNDING * self.ratio * self.ratio * self.squares[1]
    }

    /// The most of |F|/w in the tube, if F strays by at most `stray`.
    #[inline(always)]
    pub fn most_ratio(self, stray: f32) -> f32 {
        self.ratio * self.growth + stray * self.inverse
    }

    /// The greatest root of l there.
    #[inline(always)]
    pub fn most_current(self, stray: f32) -> f32 {
        // The root of 1/w is at most this.
        (self.current * self.roots[0] + stray) * (self.inverse * self.roots[0])
    }

    /// How far l strays there. A blend's is at least its |F|²/w, and no state's is negative.
    #[inline(always)]
    pub fn loss_stray(self, stray: f32) -> f32 {
        let flow = self.current * self.roots[0] + stray;
        let rise = flow * flow * (self.inverse * self.round_up) - self.loss();
        // A maximum would drop what isn't a number.
        if rise < self.loss() {
            self.loss()
        } else {
            rise
        }
    }

    /// Whether a current may reach its limit there, given its rating's screen.
    #[inline(always)]
    pub fn could_bind(self, [scale, idle]: [f32; 2], stray: f32) -> bool {
        // The root of w is at most the mean of w and 1.
        let is_clear = scale * self.most_current(stray)
            + idle * 0.5 * (1.0 + self.squares[1] + TREE_RISE)
            < 1.0;
        !is_clear
    }

    /// The middle and the half-widths of a box that holds the blend's F over the tube's w.
    pub fn ratio_box(self, range: &Range, lane: usize) -> [[f32; 2]; 2] {
        let sides =
            [&range.along, &range.across].map(|[least, most]| [least.0[lane], most.0[lane]]);
        let (half, rounded) = (
            0.5 * self.growth,
            2.0 * FORMULA_ROUNDING * self.most_ratio(0.0),
        );
        [
            sides.map(|[least, most]| half * (most + least)),
            sides.map(|[least, most]| half * (most - least) + rounded),
        ]
    }

    /// The gains from a blend to a state of the tube, and between two such states.
    pub fn gains(self, range: &Range, lane: usize, stray: f32) -> [Gain; 2] {
        let ([middle, half_widths], blended) = (self.ratio_box(range, lane), self.most_ratio(0.0));
        let gain = |strays: f32, per_square: f32| {
            let added = strays * stray * self.inverse;
            Gain {
                centre: middle.map(|it| 2.0 * it),
                half_widths: half_widths.map(|it| (2.0 * it + added) * self.round_up),
                per_flow: (2.0 * blended + added) * self.round_up,
                per_square: per_square * self.round_up,
            }
        };
        [
            gain(1.0, blended * self.ratio),
            gain(2.0, self.most_ratio(stray).powi(2)),
        ]
    }
}
