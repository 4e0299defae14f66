//! Transformers of two and three windings.
//!
//! Each pair of windings is a T: the leakage impedance in two parts, with the magnetising
//! admittance between them, all referred to the low side. Three windings are three such pairs
//! that meet at a star point.

use super::Reader;
use super::branches::rating_factor;
use super::json::Row;
use crate::circuit::{Drive, Equipment, Hold, IgnoredTap, Node, Taps};
use crate::{Branch, Complex, Result, limits};

pub(super) const SIDES: [&str; 3] = ["hv", "mv", "lv"];
/// Taps count only up to this share of the rated voltage either way, so that every ratio is sane.
const MOST_TAP_RANGE: f64 = 0.5;

/// Two windings, high side first. Impedance and admittance are per unit on their own rating.
struct Pair {
    name: String,
    nodes: [usize; 2],
    mva: f64,
    kilovolts: [f64; 2],
    /// What the tap changers multiply each side's voltage by.
    taps: [Complex; 2],
    shift_degrees: f64,
    leakage: Complex,
    /// The shares of the resistance and of the reactance that lie on the high side.
    high_share: [f64; 2],
    magnetising: Complex,
    /// Each side's limit, as a share of its rated current.
    loading: [f64; 2],
}

/// An impedance from its size and its resistive part, both in percent.
fn leakage(row: Row, size: &str, resistive: &str) -> Result<Complex> {
    let (whole, real) = (row.number(size)? / 100.0, row.number(resistive)? / 100.0);
    if real.abs() > whole.abs() {
        return row.bad_cell(resistive, &format!("at most {size}"));
    }
    Ok(Complex::new(
        real,
        (whole * whole - real * real).sqrt().copysign(whole),
    ))
}

fn only_shifts_phase(row: Row) -> bool {
    row.text("tap_changer_type") == "Ideal" || row.is_set("tap_phase_shifter") == Ok(true)
}

impl Reader {
    /// Whether a transformer changes its taps under load: by its own marks, as SimBench or
    /// pandapower sets them, or because every tapped transformer of such a voltage does.
    fn has_tap_changer(&self, row: Row) -> bool {
        let figure = |column| row.optional(column).ok().flatten();
        let is_marked = ["autoTap", "oltc"]
            .map(|it| row.is_set(it))
            .contains(&Ok(true));
        let is_denied = row.flag("autoTap") == Ok(false);
        let is_high = figure("vn_hv_kv") >= Some(limits::HIGH_KILOVOLTS) && !is_denied;
        let sets_voltage = match self.circuit.meaning.tap_travel {
            true => SIDES.contains(&row.text("tap_side")) && !only_shifts_phase(row),
            false => row.text("tap_side") == "hv",
        };
        sets_voltage && figure("tap_min") < figure("tap_max") && (is_marked || is_high)
    }

    /// Where its taps can go, at the branch's `end`. `is_applied` if the saved position counts.
    fn tap_range(&self, row: Row, end: usize, is_applied: bool) -> Option<Taps> {
        let figure = |column| row.optional(column).ok().flatten();
        let (least, most) = (figure("tap_min")?, figure("tap_max")?);
        let neutral = figure("tap_neutral").unwrap_or(least.midpoint(most));
        let degrees = figure("tap_step_degree").unwrap_or(0.0);
        let step = Complex::from_polar(figure("tap_step_percent")? / 100.0, degrees.to_radians());
        let furthest = MOST_TAP_RANGE / step.norm();
        let taps = Taps {
            end,
            range: [least, most].map(|it| (it - neutral).clamp(-furthest, furthest)),
            saved: figure("tap_pos")
                .filter(|_| is_applied)
                .map_or(0.0, |it| it - neutral),
            step,
            divides: false,
            lacks_angle: false,
        };
        let is_real = least < most && step != Complex::ZERO && !only_shifts_phase(row);
        (is_real && self.circuit.meaning.tap_travel).then_some(taps)
    }

    /// The same for a winding whose own terminal is at its end `outer`.
    fn winding_taps(&self, row: Row, outer: usize, is_applied: bool) -> Option<Taps> {
        if row.is_set("tap_at_star_point") != Ok(true) {
            return self.tap_range(row, outer, is_applied);
        }
        let mut taps = self.tap_range(row, 1 - outer, is_applied)?;
        // They move by the law that `three_windings` applies to the saved position.
        let has_angle = matches!(row.optional("tap_step_degree"), Ok(Some(_)));
        taps.divides = !self.is_version_2;
        taps.lacks_angle = !self.is_version_2 && !has_angle;
        if self.is_version_2 && has_angle {
            taps.step = -taps.step;
        }
        Some(taps)
    }

    /// Notes what its own row says of the taps of the transformer whose first link is `first`.
    /// The columns that start with `autoTap` are SimBench's.
    fn note_drive(&mut self, row: Row, first: usize) {
        let figure = |column| row.optional(column).ok().flatten();
        let [low, high] =
            ["autoTapMin", "autoTapMax"].map(|it| figure(it).or(figure("autoTapSetp")));
        let hold = Hold {
            widening: 0.0,
            shift: [0.0; 2],
            may_hunt: false,
            tuning: String::new(),
            voltages: low.zip(high).map(Into::into),
            node: self.terminal(first, &row.text("autoTapSide").to_lowercase()),
        };
        let is_stuck = figure("tap_min").is_some() && figure("tap_min") == figure("tap_max");
        if only_shifts_phase(row) || is_stuck || figure("tap_step_percent") == Some(0.0) {
            self.voltage_blind.insert(first);
        }
        let link = &mut self.circuit.links[first];
        (link.hold, link.ignored_tap) = (hold, self.ignored_tap.take());
        if self.voltage_blind.contains(&first) {
            link.drive = Drive::Still("its taps can't change the voltage".to_owned());
        } else if row.is_set("autoTap") == Ok(true) {
            link.drive = Drive::Marked;
        }
    }

    fn magnetising(&self, row: Row, mva: f64) -> Result<Complex> {
        let (whole, real) = (
            row.number("i0_percent")? / 100.0,
            row.number("pfe_kw")? / 1000.0 / mva,
        );
        let inductive = (whole * whole - real * real).max(0.0).sqrt();
        // Version 2 takes a negative current as capacitive.
        let is_capacitive = whole < 0.0 && self.is_version_2 && self.circuit.meaning.stated_limits;
        Ok(Complex::new(
            real,
            if is_capacitive { inductive } else { -inductive },
        ))
    }

    /// What the tap changer whose columns start with `tap` multiplies the voltage by, and on which side.
    fn tap<'a>(
        &mut self,
        row: Row<'a>,
        tap: &str,
        sides: &[&str],
    ) -> Result<Option<(&'a str, Complex)>> {
        let column = |name: &str| format!("{tap}_{name}");
        let figure = |name: &str| row.optional(&column(name));
        row.forbid(&column("dependency_table"))?;
        row.forbid(&column("dependent_impedance"))?;
        let (position, neutral) = (figure("pos")?, figure("neutral")?);
        let Some(position) = position.filter(|&position| position != neutral.unwrap_or(0.0)) else {
            return Ok(None);
        };
        let (percent, degrees) = (
            figure("step_percent")?.unwrap_or(0.0),
            figure("step_degree")?.unwrap_or(0.0),
        );
        // Version 2 has no type, and every tap counts. Version 3 has no column for a second
        // tap's type until one is given.
        let is_exact = self.circuit.meaning.rare_branches;
        let needs_type =
            is_exact && !self.is_version_2 && tap == "tap2" && !row.table.has("tap2_phase_shifter");
        let kind = match (
            row.table.has(&column("changer_type")) || needs_type,
            row.is_set(&column("phase_shifter"))?,
        ) {
            (true, _) => match row.text(&column("changer_type")) {
                // SimBench's converter gives no type, though its transformers have their taps.
                "" if self.circuit.meaning.controls && row.table.has("autoTap") => "Ratio",
                kind => kind,
            },
            (false, true) => "Ideal",
            (false, false) => "Ratio",
        };
        let side = row.text(&column("side"));
        let at_star_point = row.is_set(&column("at_star_point"))?;
        let needs = [
            (
                "changer_type",
                ["Ratio", "Symmetrical", "Ideal"].contains(&kind),
            ),
            ("neutral", neutral.is_some()),
            ("side", sides.contains(&side)),
            (
                "step_degree",
                !at_star_point
                    || figure("step_degree")?.is_some()
                    || (is_exact && self.is_version_2),
            ),
        ];
        let steps = position - neutral.unwrap_or(0.0);
        if let Some((missing, _)) = needs.iter().find(|(_, is_given)| !is_given) {
            self.warn(row.problem(format!(
                "{tap}_pos is ignored, as pandapower ignores it, for want of a {tap}_{missing}"
            )));
            if percent != 0.0 || degrees != 0.0 {
                let cause = format!(
                    "{tap}_pos is off neutral, but pandapower ignores it for want of a {tap}_{missing}: \
                     give it one, or set {tap}_pos to neutral"
                );
                self.ignored_tap = Some(IgnoredTap { steps, cause });
            }
            return Ok(None);
        }
        let factor = match kind {
            "Ideal" if at_star_point || (degrees != 0.0 && percent != 0.0) => {
                return row.refuse(format!(
                    "an ideal {tap} changer needs one kind of step, and can't be at the star point"
                ));
            }
            "Ideal" => Complex::cis(
                (steps * degrees).to_radians() + 2.0 * (steps * percent / 200.0).asin(),
            ),
            _ => 1.0 + Complex::from_polar(steps * percent / 100.0, degrees.to_radians()),
        };
        if factor.re > 0.1 {
            Ok(Some((side, factor)))
        } else {
            row.bad_cell(&column("pos"), "nearer to neutral")
        }
    }

    fn branch(&self, pair: Pair) -> Branch {
        let rated = [0, 1].map(|side| pair.kilovolts[side] / self.kilovolts[pair.nodes[side]]);
        let [high, low] = [0, 1].map(|side| rated[side] * pair.taps[side]);
        let size = pair.mva / self.circuit.base_mva;
        let scale = low.norm_sqr() / size;
        let (leakage, magnetising) = (pair.leakage * scale, pair.magnetising / scale);
        let near = Complex::new(
            leakage.re * pair.high_share[0],
            leakage.im * pair.high_share[1],
        );
        let far = leakage - near;
        // The pi section that behaves as the T does.
        let impedance = leakage + near * far * magnetising;
        let share = |arm: Complex| {
            if impedance == Complex::ZERO {
                0.5.into()
            } else {
                arm / impedance
            }
        };
        Branch {
            name: pair.name,
            from: pair.nodes[0],
            to: pair.nodes[1],
            impedance,
            tap: high / low * Complex::cis(pair.shift_degrees.to_radians()),
            shunts: [share(far) * magnetising, share(near) * magnetising],
            limits: [0, 1].map(|side| pair.loading[side] * size / rated[side]),
        }
    }

    pub(super) fn transformer(&mut self, row: Row) -> Result<()> {
        let (mva, parallel) = (row.positive("sn_mva")?, row.positive("parallel")?);
        let (mut taps, mut is_applied) = ([Complex::ONE; 2], false);
        for changer in ["tap", "tap2"] {
            if let Some((side, factor)) = self.tap(row, changer, &["hv", "lv"])? {
                taps[usize::from(side == "lv")] *= factor;
                is_applied |= changer == "tap";
            }
        }
        let share = |column| row.optional(column).map(|share| share.unwrap_or(0.5));
        let branch = self.branch(Pair {
            name: row.name(),
            nodes: [self.node(row, "hv_bus")?, self.node(row, "lv_bus")?],
            mva: mva * parallel,
            kilovolts: [row.positive("vn_hv_kv")?, row.positive("vn_lv_kv")?],
            taps,
            shift_degrees: row.number("shift_degree")?,
            leakage: leakage(row, "vk_percent", "vkr_percent")?,
            high_share: [
                share("leakage_resistance_ratio_hv")?,
                share("leakage_reactance_ratio_hv")?,
            ],
            magnetising: self.magnetising(row, mva)?,
            loading: [rating_factor(row)? / parallel; 2],
        });
        let equipment = match self.has_tap_changer(row) {
            true => Equipment::TapChanger,
            false => Equipment::Transformer,
        };
        let end = ["hv", "lv"]
            .iter()
            .position(|&it| it == row.text("tap_side"));
        let taps = end.and_then(|end| self.tap_range(row, end, is_applied));
        let [high, low] = [branch.from, branch.to].map(|it| self.kilovolts[it]);
        let link = self.add_link("t", row, branch, [row.flag("in_service")?; 2])?;
        link.is_local = low <= limits::LOW_KILOVOLTS || low == high;
        (link.equipment, link.taps) = (equipment, taps);
        self.note_drive(row, self.circuit.links.len() - 1);
        Ok(())
    }

    pub(super) fn three_windings(&mut self, row: Row) -> Result<()> {
        let mva = each_side(|side| row.positive(&format!("sn_{side}_mva")))?;
        let kilovolts = each_side(|side| row.positive(&format!("vn_{side}_kv")))?;
        let nodes = each_side(|side| self.node(row, &format!("{side}_bus")))?;
        // A side's figure is between it and the next, on the smaller rating of the two.
        let between = each_side(|side| {
            leakage(
                row,
                &format!("vk_{side}_percent"),
                &format!("vkr_{side}_percent"),
            )
        })?;
        let between = [0, 1, 2].map(|at| between[at] / mva[at].min(mva[(at + 1) % 3]));
        let loss_side = if row.table.has("loss_side") {
            row.text("loss_side")
        } else {
            "hv"
        };
        if !SIDES.contains(&loss_side) {
            return row.bad_cell("loss_side", "hv, mv or lv");
        }
        let tap = self.tap(row, "tap", &SIDES)?;
        let star = Node::new(
            format!("the star point of {}", row.name()),
            None,
            limits::VOLTAGE,
        );
        let star = self.add_node(star, self.kilovolts[nodes[0]]);

        for (at, side) in SIDES.into_iter().enumerate() {
            let outer = usize::from(at > 0);
            let mut pair = Pair {
                name: format!("the {side} winding of {}", row.name()),
                nodes: [star; 2],
                mva: mva[at],
                kilovolts: [kilovolts[0], kilovolts[at]],
                taps: [Complex::ONE; 2],
                shift_degrees: if at == 0 {
                    0.0
                } else {
                    row.number(&format!("shift_{side}_degree"))?
                },
                leakage: (between[at] + between[(at + 2) % 3] - between[(at + 1) % 3]) * mva[at]
                    / 2.0,
                high_share: [0.5; 2],
                magnetising: if side == loss_side {
                    self.magnetising(row, mva[at])?
                } else {
                    Complex::ZERO
                },
                loading: [f64::INFINITY; 2],
            };
            (pair.nodes[outer], pair.loading[outer]) = (nodes[at], rating_factor(row)?);
            match tap.filter(|&(tapped, _)| tapped == side) {
                Some((_, factor)) if row.is_set("tap_at_star_point")? => {
                    // Version 2 turns the step half round instead, if it has an angle to turn.
                    let is_turned = self.is_version_2 && self.circuit.meaning.rare_branches;
                    pair.taps[1 - outer] = match (is_turned, row.optional("tap_step_degree")?) {
                        (false, _) => factor.inv(),
                        (true, Some(_)) => 2.0 - factor,
                        (true, None) => factor,
                    }
                }
                Some((_, factor)) => pair.taps[outer] = factor,
                None => {}
            }
            let taps = self.winding_taps(row, outer, tap.is_some());
            let has_tap_changer = self.circuit.meaning.tap_travel && self.has_tap_changer(row);
            let link = self.add_link("t3", row, self.branch(pair), [row.flag("in_service")?; 2])?;
            link.taps = taps.filter(|_| side == row.text("tap_side"));
            if at == 0 {
                link.equipment = Equipment::Winding { has_tap_changer };
            }
        }
        self.note_drive(row, self.circuit.links.len() - 3);
        Ok(())
    }
}

fn each_side<T>(read: impl Fn(&str) -> Result<T>) -> Result<[T; 3]> {
    let [high, medium, low] = SIDES.map(read);
    Ok([high?, medium?, low?])
}
