//! The names that a case may use without defining them: column numbers, and functions of one number.

/// What one of MATPOWER's `idx_` functions returns: its outputs' usual names, and their values.
pub(super) struct Indices {
    pub function: &'static str,
    names: &'static str,
    pub values: &'static [u8],
}

impl Indices {
    pub fn named(&self) -> impl Iterator<Item = (&'static str, f64)> {
        self.names
            .split(' ')
            .zip(self.values.iter().map(|&value| f64::from(value)))
    }
}

/// The outputs aren't all in column order.
pub(super) const INDICES: [Indices; 4] = [
    Indices {
        function: "idx_bus",
        names: "PQ PV REF NONE BUS_I BUS_TYPE PD QD GS BS BUS_AREA VM VA BASE_KV ZONE VMAX VMIN \
                LAM_P LAM_Q MU_VMAX MU_VMIN",
        values: &[
            1, 2, 3, 4, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17,
        ],
    },
    Indices {
        function: "idx_brch",
        names: "F_BUS T_BUS BR_R BR_X BR_B RATE_A RATE_B RATE_C TAP SHIFT BR_STATUS PF QF PT QT \
                MU_SF MU_ST ANGMIN ANGMAX MU_ANGMIN MU_ANGMAX",
        values: &[
            1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 14, 15, 16, 17, 18, 19, 12, 13, 20, 21,
        ],
    },
    Indices {
        function: "idx_gen",
        names: "GEN_BUS PG QG QMAX QMIN VG MBASE GEN_STATUS PMAX PMIN MU_PMAX MU_PMIN MU_QMAX \
                MU_QMIN PC1 PC2 QC1MIN QC1MAX QC2MIN QC2MAX RAMP_AGC RAMP_10 RAMP_30 RAMP_Q APF",
        values: &[
            1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 22, 23, 24, 25, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20,
            21,
        ],
    },
    Indices {
        function: "idx_cost",
        names: "PW_LINEAR POLYNOMIAL MODEL STARTUP SHUTDOWN NCOST COST",
        values: &[1, 2, 1, 2, 3, 4, 5],
    },
];

pub(super) fn number(name: &str) -> Option<f64> {
    Some(match name {
        "pi" => std::f64::consts::PI,
        "Inf" | "inf" => f64::INFINITY,
        "NaN" | "nan" => f64::NAN,
        "true" => 1.0,
        "false" => 0.0,
        _ => return None,
    })
}

/// Where MATLAB's result would be complex, these give NaN, which no table accepts.
pub(super) fn function(name: &str) -> Option<fn(f64) -> f64> {
    Some(match name {
        "sqrt" => f64::sqrt,
        "abs" => f64::abs,
        "exp" => f64::exp,
        "log" => f64::ln,
        "log10" => f64::log10,
        "round" => f64::round,
        "floor" => f64::floor,
        "ceil" => f64::ceil,
        "sin" => f64::sin,
        "cos" => f64::cos,
        "tan" => f64::tan,
        "asin" => f64::asin,
        "acos" => f64::acos,
        "atan" => f64::atan,
        "deg2rad" => f64::to_radians,
        "rad2deg" => f64::to_degrees,
        "sind" => |x| x.to_radians().sin(),
        "cosd" => |x| x.to_radians().cos(),
        "tand" => |x| x.to_radians().tan(),
        "asind" => |x| x.asin().to_degrees(),
        "acosd" => |x| x.acos().to_degrees(),
        "atand" => |x| x.atan().to_degrees(),
        _ => return None,
    })
}
