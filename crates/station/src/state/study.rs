//! From the inputs in force to the day that is certified or verified.

use agent::Setting;
use grid::{Conditions, PERIOD};

use super::State;
use crate::inputs::{AGEING, CHARGE, FORECAST, Inputs, METER};
use crate::record::Model;
use crate::search::{Case, Rest, rest_batteries};
use crate::telecontrol::PointKind;

/// How many stores a warning names.
const MOST_NAMED: usize = 5;

/// A case, and what is amiss with its stores' readings.
type Remarked = (Case, Option<String>);

impl State {
    /// The day to certify. Here and below, it gives `like` again if nothing has changed.
    pub fn study(&self, setting: &Setting, like: Option<&Case>) -> Result<Remarked, String> {
        self.trusted(setting)?;
        self.check_age(METER)?;
        // A charger needs no reading, so an old one can't be worse than none.
        if (self.revision.charges.stores.iter()).any(|it| it.kind == grid::Kind::Battery) {
            self.check_age(CHARGE)?;
        }
        if self.revision.meter.1.is_empty() && self.record.samples.meter.is_none() {
            return Err(format!("{METER} has no reading"));
        }
        let (case, remarks) = self.open_case(setting, like)?;
        if let (Some(id), None) = (case.idle.first(), self.age(CHARGE)) {
            return Err(format!("{CHARGE} has no reading for battery {id}"));
        }
        Ok((case, remarks))
    }

    /// The day of the open cycle, whether or not its input can be trusted.
    pub fn open_case(&self, setting: &Setting, like: Option<&Case>) -> Result<Remarked, String> {
        let inputs = self.revision.value.as_ref()?;
        let model = Model {
            area: inputs.area.clone(),
            restated: None,
        };
        self.case(inputs, model, setting, like)
    }

    /// The day of a cycle that has ended, on the newest input.
    pub fn case_to_follow(&self, setting: &Setting, like: Option<&Case>) -> Result<Case, String> {
        let inputs = self.trusted(setting)?;
        let model = self.record.recall.model(inputs, setting.start, |_| true)?;
        // Holding an exchange needs only the first period. It is still judged in as much of the day as
        // the forecast has, since a day of one period would call for the batteries' end charge at once.
        let forecast = &model.area.forecast;
        let gone = setting
            .start
            .duration_since(forecast.start)
            .div_duration_f64(PERIOD);
        let setting = Setting {
            periods: (setting
                .periods
                .min(forecast.periods.saturating_sub(gone as usize)))
            .max(1),
            ..setting.clone()
        };
        Ok(self.case(inputs, model, &setting, like)?.0)
    }

    pub fn rest_of(&self, case: Case, is_live: bool) -> Rest {
        let passed = self
            .time()
            .duration_since(case.day.start)
            .div_duration_f64(PERIOD);
        Rest {
            unseen: self.unseen_in_period(&case),
            passed: Some(passed).filter(|it| is_live && 0.0 < *it && *it < 1.0),
            memory: self.memory.clone(),
            standing: self.record.account.last_gains(case.day.start),
            case,
        }
    }

    /// The inputs, if their picture of the network and its forecast can be relied on.
    fn trusted(&self, setting: &Setting) -> Result<&Inputs, String> {
        // After a bad forecast or reading, the last good one is still roughly true until it ages.
        // After a bad description of the network, nothing says that the old one still is.
        let refused = self
            .revision
            .refused
            .iter()
            .find(|it| !AGEING.contains(&&**it.0));
        let lack = self.lack(setting.start, setting.periods);
        if let Some(cause) = (self.role.standby.as_ref())
            .or(refused.map(|it| it.1))
            .or(lack.as_ref())
            .or(self.record.refusals.values().next().map(|it| &it.0))
            .or(self.unused.get(super::pins::MOVED))
        {
            return Err(cause.clone());
        }
        let inputs = self.revision.value.as_ref()?;
        self.check_switches(setting)?;
        self.check_age(FORECAST)?;
        Ok(inputs)
    }

    fn case(
        &self,
        inputs: &Inputs,
        model: Model,
        setting: &Setting,
        like: Option<&Case>,
    ) -> Result<Remarked, String> {
        let mut conditions = self.network(inputs, setting)?;
        let amiss = self.charge(inputs, setting, &mut conditions, like);
        let unknown = amiss.unknown.keys().copied().cloned().collect();
        let case = Case::new(&self.revision, model, conditions, unknown, like)?;

        let idle = amiss.unknown.iter().filter(|it| case.idle.contains(it.0));
        let idle = idle.map(|(id, cause)| format!("battery {id} stays idle: {cause}"));
        let others = amiss
            .remarks
            .iter()
            .filter(|it| !case.off.contains(&it.0.id));
        let others = others.map(|(store, remark)| format!("{} {} {remark}", store.kind, store.id));
        let of_rows = self.revision.charges.remarks().cloned();
        let mut remarks = Vec::from_iter(idle.chain(others).chain(of_rows));
        if remarks.len() > MOST_NAMED {
            let more = remarks.drain(MOST_NAMED..).len();
            remarks.push(format!("and {more} more"));
        }
        Ok((case, (!remarks.is_empty()).then(|| remarks.join("; "))))
    }

    /// The conditions that a summary would have now, even if there can be none. Unlike a case that is kept,
    /// they have the newest charges of the stores that a neighbour feeds.
    pub fn conditions_of_plan(&self, inputs: &Inputs, setting: &Setting) -> Conditions {
        let mut conditions = switched(inputs, setting);
        let amiss = self.charge(inputs, setting, &mut conditions, None);
        let unknown = amiss.unknown.into_keys().cloned().collect();
        rest_batteries(&inputs.area, &unknown, &mut conditions);
        conditions
    }

    /// The switching and the outages, if they are known.
    pub(super) fn network(&self, inputs: &Inputs, setting: &Setting) -> Result<Conditions, String> {
        if let Some(id) = setting
            .feeders
            .keys()
            .find(|id| !inputs.ties.contains_key(*id))
        {
            return Err(format!("the config file gives no branch for tie {id}"));
        }
        for (tie, &row) in &inputs.ties {
            if !setting.feeders.contains_key(tie) {
                self.check_unenrolled(inputs, tie, row)?;
            }
        }
        Ok(switched(inputs, setting))
    }

    /// The branch of a tie that isn't enrolled is as the network has it, unless anything says otherwise.
    fn check_unenrolled(&self, inputs: &Inputs, tie: &str, row: usize) -> Result<(), String> {
        let own = &inputs.area.settings.id;
        let last = self.record.news.get(tie).map(|it| it.2 == *own);
        let points = self.record.points.states.iter();
        let points = points.filter(|(id, _)| (id.kind, &*id.name) == (PointKind::Tie, tie));
        let shown = points.map(|it| it.1.state.is_on).reduce(|a, b| a && b);
        match shown.or(last) {
            Some(is_closed) if is_closed != inputs.area.is_closed(row) => Err(format!(
                "tie {tie} is not enrolled, and was last {}, unlike its branch in the network file",
                if is_closed { "closed" } else { "open" }
            )),
            None if !self.record.added_ties.contains(tie) => Err(format!(
                "tie {tie} is not enrolled, and it isn't known how it last stood"
            )),
            _ => Ok(()),
        }
    }

    pub(super) fn remark_on_ties(&self) -> Option<String> {
        let enrolled = &self.heard.as_ref()?.feeders;
        let tie = &self
            .config
            .ties
            .iter()
            .find(|it| !enrolled.contains_key(&it.tie))?
            .tie;
        Some(format!(
            "tie {tie} is not enrolled, so its branch must stand as the network file has it"
        ))
    }
}

fn switched(inputs: &Inputs, setting: &Setting) -> Conditions {
    let own = &inputs.area.settings.id;
    let ties = (inputs.ties.iter())
        .filter_map(|(tie, &row)| Some((row, setting.feeders.get(tie)? == own)));
    Conditions {
        branches: inputs.branches.clone().into_iter().chain(ties).collect(),
        out_of_service: inputs.outages.clone(),
        ..Conditions::new(setting.start, setting.periods)
    }
}
