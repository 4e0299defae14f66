//! Equipment that acts by itself.
//!
//! A set holds for the network as it was saved, behind a substation that keeps the band, and with each
//! device on its curve and each regulator in its band. Whatever else moves would undo that, so it is refused unless `area.toml` says that it is locked.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::{Circuit, Link};
use crate::error::{Problems, quoted};
use crate::{AreaFiles, Complex, Curve, Error, Kind, Law, Meaning, Result};

/// A saved controller.
#[derive(Debug)]
pub(crate) struct Controller {
    /// Its class and its index, as in `DiscreteTapControl:0`, so that a lock can't pass to another kind.
    pub id: String,
    pub place: String,
    pub in_service: bool,
    /// Whether all that it does is to hold voltages by taps or shunts, or to keep devices on curves.
    pub is_modelled: bool,
    /// The links whose taps it moves.
    pub holds: Vec<(usize, Hold)>,
    /// The ids of the devices that it keeps on curves.
    pub curves: Vec<(String, Law, Curve)>,
    /// The shunts that it switches, by their indices.
    pub banks: Vec<(u64, Bank)>,
    /// What it does to a tap controller's setpoint.
    pub compensation: Option<Compensation>,
    /// Half of its dead band once another gives it a setpoint, if that differs from the saved one.
    pub half_band: Option<f64>,
}

/// A shunt with steps.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bank {
    pub node: usize,
    /// What its middle step adds to the saved admittance, and its last step to that.
    pub to_middle: Complex,
    pub half: Complex,
}

/// Line-drop compensation. It is taken to put the setpoint anywhere in its range, whatever the load.
#[derive(Clone, Debug)]
pub(crate) struct Compensation {
    /// The [`Controller::place`] of the tap controller.
    pub target: String,
    pub setpoints: [f64; 2],
    /// All that decides which.
    pub tuning: String,
}

/// A voltage that taps are set to hold.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Hold {
    /// The least and the most, if the file says.
    pub voltages: Option<[f64; 2]>,
    /// Where, if the file says.
    pub node: Option<usize>,
    /// Whatever else decides when its controller acts. Of two that differ, one does the tapping.
    pub tuning: String,
    /// How far line-drop compensation may move the voltages: the least, and the most.
    pub shift: [f64; 2],
    /// Whether its controller steps for as long as the voltage is outside those.
    pub may_hunt: bool,
    /// The share by which loads and shunts may widen a step, if it feeds the area.
    pub widening: f64,
}

/// What the file shows of whether a tap changer moves.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) enum Drive {
    /// Only that it can.
    #[default]
    Presumed,
    /// Its own row says that it is automatic.
    Marked,
    /// The id of its controller, which is in service.
    Controlled(String),
    /// Why it stands still.
    Still(String),
}

impl Link {
    /// The least and most voltage that its taps are set to hold, under any load.
    pub fn held_voltages(&self) -> Option<[f64; 2]> {
        let ([low, high], [least, most]) = (self.hold.voltages?, self.hold.shift);
        let step = self.taps.map_or(0.0, |it| it.widest_step()) * (1.0 + self.hold.widening);
        let jump = step * (high + most) - (high - low);
        // Taps that jump over a dead band hunt round it. A setpoint that moves may end at the band's edge,
        // where the taps need room round it.
        let share = if self.hold.may_hunt {
            1.0
        } else {
            0.5 * f64::from(least < most)
        };
        let room = share * jump.max(0.0);
        Some([low + least - room, high + most + room])
    }

    /// What `locked` must list to stop its taps.
    fn lock(&self) -> &str {
        match &self.drive {
            Drive::Controlled(controller) => controller,
            _ => self.transformer(),
        }
    }

    fn transformer(&self) -> &str {
        self.label.id.trim_end_matches(":hv")
    }
}

impl Controller {
    /// What it holds at a link, once some others move its setpoint.
    fn compensated(
        &self,
        hold: &Hold,
        link: &Link,
        compensations: &[&Compensation],
        meaning: Meaning,
    ) -> Hold {
        let mut hold = hold.clone();
        let (Some([low, high]), [_, ..]) = (hold.voltages, compensations) else {
            return hold;
        };
        let (middle, half) = (
            low.midpoint(high),
            self.half_band.unwrap_or(0.5 * (high - low)),
        );
        (hold.voltages, hold.shift) = (Some([middle - half, middle + half]), [f64::MAX, f64::MIN]);
        for it in compensations {
            hold.shift = [
                hold.shift[0].min(it.setpoints[0] - middle),
                hold.shift[1].max(it.setpoints[1] - middle),
            ];
            hold.tuning += &it.tuning;
        }
        // Unlike transformers in parallel carry unlike loads, and each gets a setpoint from its own.
        if self.holds.len() == 1 || meaning.unlike_compensation {
            hold.tuning += &format!("{:.9}", link.branch.impedance);
        }
        if meaning.unlike_compensation && hold.tuning.contains("loading_percent") {
            hold.tuning += &format!("{:.9?}", link.branch.limits);
        }
        hold
    }
}

impl Circuit {
    /// Gives each tap changer its drive, and each device its curve. Refuses the controllers that have no model at all.
    pub fn apply_controllers(&mut self, locked: &BTreeSet<String>) -> Result<()> {
        let (mut problems, mut loose) = (Problems::default(), Vec::new());
        let mut curves: HashMap<&str, Vec<_>> = HashMap::new();
        let mut compensations: HashMap<_, Vec<_>> = HashMap::new();
        for it in self
            .controllers
            .iter()
            .filter(|it| it.in_service && !locked.contains(&it.id))
        {
            if let Some(own) = &it.compensation {
                compensations.entry(&own.target).or_default().push(own);
            }
        }
        for controller in &self.controllers {
            let (id, is_locked) = (&controller.id, locked.contains(&controller.id));
            let acts = controller.in_service && !is_locked;
            if acts && !controller.is_modelled {
                let cause = format!("its id is {}, and it isn't modelled", quoted(id));
                problems.add(Error::new(&self.file, &controller.place, cause));
                loose.push(id.as_str());
            }
            for (device, law, curve) in controller.curves.iter().filter(|_| acts) {
                curves
                    .entry(device)
                    .or_default()
                    .push((controller, *law, curve));
            }
            self.switched
                .extend(controller.banks.iter().copied().filter(|_| acts));
            let compensations = compensations
                .get(&controller.place)
                .map_or(&[][..], Vec::as_slice);
            for (at, hold) in &controller.holds {
                let link = &mut self.links[*at];
                let hold = &controller.compensated(hold, link, compensations, self.meaning);
                match (&link.drive, acts) {
                    (Drive::Controlled(other), true) if link.hold != *hold => {
                        let cause = format!("its controllers {other} and {id} disagree");
                        problems.add(Error::new(&self.file, &link.branch.name, cause));
                    }
                    (Drive::Controlled(_), _) => {}
                    (_, true) => {
                        (link.drive, link.hold) = (Drive::Controlled(id.clone()), hold.clone())
                    }
                    (_, false) => {
                        let state = if is_locked {
                            "locked"
                        } else {
                            "out of service"
                        };
                        link.drive = Drive::Still(format!("its controller {id} is {state}"));
                    }
                }
            }
        }
        for device in &mut self.devices {
            for (controller, law, curve) in curves.remove(device.id.as_str()).unwrap_or_default() {
                // The saved P is only where the controller last left it.
                if law == Law::POfU && device.kind == Kind::Load {
                    device.power.re = curve.at(0.0);
                }
                if let Err(cause) = device.follow(law, curve.clone()) {
                    let cause = format!(
                        "its id is {}, and it sets {}, but {cause}",
                        quoted(&controller.id),
                        device.id
                    );
                    problems.add(Error::new(&self.file, &controller.place, cause));
                    loose.push(controller.id.as_str());
                }
            }
        }
        for bank in self.switched.values() {
            self.nodes[bank.node].bus.shunt += bank.to_middle;
        }
        for link in &mut self.links {
            if locked.contains(link.transformer()) {
                link.drive = Drive::Still("its taps are locked".to_owned());
            }
        }
        problems.keep(self.check_known(locked));
        problems.keep(demand_locks(loose));
        if self.meaning.loaded_steps {
            self.widen_hunting_steps();
        }
        problems.or(())
    }

    fn check_known(&self, locked: &BTreeSet<String>) -> Result<()> {
        let transformers = self.links.iter().map(Link::transformer);
        let known: HashSet<&str> = (transformers.filter(|it| it.starts_with("trafo")))
            .chain(self.controllers.iter().map(|it| &*it.id))
            .collect();
        match locked.iter().find(|it| !known.contains(it.as_str())) {
            Some(id) => Err(Error::new(
                AreaFiles::SETTINGS,
                "locked",
                format!(
                    "{} has no controller or transformer {}",
                    self.file,
                    quoted(id)
                ),
            )),
            None => Ok(()),
        }
    }

    /// Refuses tap changers that share the feeding of the side that they hold.
    pub(super) fn refuse_in_loop(&self, links: &[usize]) -> Result<()> {
        let (mut problems, links) = (Problems::default(), links.iter().map(|&at| &self.links[at]));
        let cause = "its taps move, which is modelled only where it alone feeds the side that it holds, \
                     with any parallel ones that move in step, and no loop lies behind it";
        for link in links.clone() {
            problems.add(Error::new(&self.file, &link.branch.name, cause));
        }
        problems.keep(demand_locks(
            links
                .filter(|it| it.is_automatic())
                .map(Link::lock)
                .collect(),
        ));
        problems.or(())
    }

    /// Refuses those of the `fixed` links whose taps may not be where the network has them. With
    /// no band an area is only the file's own power flow, so what is merely presumed passes.
    pub fn check_fixed_taps(
        &self,
        fixed: &[usize],
        has_band: bool,
        stated: &[usize],
    ) -> Result<()> {
        let (mut problems, mut loose) = (Problems::default(), Vec::new());
        for at in fixed {
            let link = &self.links[*at];
            if let Some(tap) = link.ignored_tap.as_ref().filter(|_| has_band) {
                problems.add(Error::new(&self.file, &link.branch.name, &tap.cause));
            }
            let mover = match link.drive {
                _ if !link.changes_taps(0) => continue,
                Drive::Controlled(_) => "a controller moves its taps",
                _ if stated.binary_search(at).is_ok() => continue,
                Drive::Marked => "autoTap says that a controller moves its taps",
                Drive::Presumed if has_band => "its taps can move under load",
                Drive::Presumed | Drive::Still(_) => continue,
            };
            let obstacle = match link.tapped(None, self.meaning) {
                _ if stated.binary_search(at).is_ok() => {
                    "regulated_substation is false: list it in regulators if they do move"
                }
                Err(obstacle) => obstacle,
                Ok(_) => "nothing says that they do: list it in regulators if so",
            };
            let cause = format!("{mover}, but {obstacle}");
            problems.add(Error::new(&self.file, &link.branch.name, cause));
            loose.push(link.lock());
        }
        problems.keep(demand_locks(loose));
        problems.or(())
    }
}

/// A refusal that has the line to paste.
fn demand_locks(mut ids: Vec<&str>) -> Result<()> {
    const MOST: usize = 100;
    let mut seen = HashSet::new();
    ids.retain(|it| seen.len() < MOST && seen.insert(*it));
    if ids.is_empty() {
        return Ok(());
    }
    let cause = format!("if that equipment really stays as it was saved, say so: locked = {ids:?}");
    Err(Error::new(AreaFiles::SETTINGS, "", cause))
}
