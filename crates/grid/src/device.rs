//! Loads, plants and stores as their files describe them, in MW, Mvar and MWh.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Complex, Curve, Law, Rule};

/// A stored day has their places in this list, so a new one goes last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// Anything that can't be controlled, generation included.
    #[default]
    Load,
    Solar,
    Wind,
    Battery,
    Charger,
    /// A generator with a minimum output, which is off whenever it plans to give nothing.
    Chp,
}

impl Kind {
    pub const ALL: [Self; 6] = [
        Self::Load,
        Self::Solar,
        Self::Wind,
        Self::Battery,
        Self::Charger,
        Self::Chp,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Load => "load",
            Self::Solar => "solar",
            Self::Wind => "wind",
            Self::Battery => "battery",
            Self::Charger => "charger",
            Self::Chp => "chp",
        }
    }

    /// Whether the weather decides what it can give.
    pub fn is_weather(self) -> bool {
        matches!(self, Self::Solar | Self::Wind)
    }

    pub fn is_store(self) -> bool {
        matches!(self, Self::Battery | Self::Charger)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.name())
    }
}

/// A column of the forecast.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Profile {
    /// 1 in every period.
    Constant,
    /// The column `load`, or 1 where there is none.
    Load,
    Named(String),
}

/// One device, whether or not it is on. Power is positive when the device gives it.
#[derive(Clone, Debug, PartialEq)]
pub struct Device {
    pub id: String,
    pub kind: Kind,
    /// Its bus, by position in the network file.
    pub(crate) node: usize,
    /// Its plan where its profile is 1.
    pub power: Complex,
    /// The profile that scales the plan.
    pub profile: Profile,
    /// One that scales its planned reactive power, which for a load is otherwise scaled as its plan.
    pub q_profile: Option<Profile>,
    /// The profile that scales a charger's `p_min`, or a CHP plant's `p_max`.
    pub limit_profile: Profile,
    /// A solar or wind plant also never gives more than its plan.
    pub p_min: f64,
    pub p_max: f64,
    pub q_min: f64,
    pub q_max: f64,
    pub s_max: f64,
    /// What a battery holds, or how far a charger is ahead of its plan: at the start, at least and at most.
    pub energy: f64,
    pub energy_min: f64,
    pub energy_max: f64,
    pub efficiency: f64,
    /// Whether it is known not to follow the weather. Any other fixed device may fall short as a
    /// solar plant does, whenever it gives power.
    pub is_firm: bool,
    /// What sets its reactive power, in place of its plan and its limits for that.
    pub curve: Option<Box<Curve>>,
    /// How it follows its voltage.
    pub rule: Option<Box<Rule>>,
}

impl Device {
    /// Has it follow a curve, or says why that isn't modelled.
    pub(crate) fn follow(&mut self, law: Law, curve: Curve) -> Result<(), String> {
        if self.curve_of(law).is_some_and(|it| *it != curve) {
            return Err("it has two curves".into());
        }
        let mut after = self.clone();
        match law {
            Law::QOfP => after.follow_power(curve)?,
            Law::QOfU => after.rule.get_or_insert_default().q_of_u = Some(curve),
            Law::POfU => after.rule.get_or_insert_default().p_of_u = Some(curve),
        }
        if law == Law::QOfU {
            (after.power.im, after.q_min, after.q_max) = (0.0, 0.0, 0.0);
        }
        after.check_rule()?;
        *self = after;
        Ok(())
    }

    pub(crate) fn curve_of(&self, law: Law) -> Option<&Curve> {
        match law {
            Law::QOfP => self.curve.as_deref(),
            Law::QOfU => self.rule.as_ref()?.q_of_u.as_ref(),
            Law::POfU => self.rule.as_ref()?.p_of_u.as_ref(),
        }
    }

    fn follow_power(&mut self, curve: Curve) -> Result<(), String> {
        if self.kind.is_store() {
            return Err(format!(
                "a flexible {} that follows a curve isn't modelled",
                self.kind
            ));
        }
        if self.kind != Kind::Load && curve.steepness() > Curve::STEEPEST {
            let most = Curve::STEEPEST;
            return Err(format!(
                "a flexible plant's curve may move by at most {most} Mvar for each MW"
            ));
        }
        if curve.at(0.0).abs() > self.s_max {
            return Err("its curve passes its apparent power even at 0 MW".into());
        }
        self.curve = Some(curve.into());
        Ok(())
    }

    /// A device that gives `power` in every period and can do nothing else.
    pub(crate) fn fixed(id: String, node: usize, power: Complex) -> Self {
        Self {
            id,
            kind: Kind::Load,
            node,
            power,
            profile: Profile::Constant,
            q_profile: None,
            limit_profile: Profile::Constant,
            p_min: 0.0,
            p_max: 0.0,
            q_min: 0.0,
            q_max: 0.0,
            s_max: f64::INFINITY,
            energy: 0.0,
            energy_min: 0.0,
            energy_max: 0.0,
            efficiency: 1.0,
            is_firm: false,
            curve: None,
            rule: None,
        }
    }
}
