//! From the inputs in force to the day that is certified or verified.

use std::sync::Arc;

use grid::{Conditions, Day};
use inbox::Snapshot;
use summary::Digest;

use super::inputs::{CHARGE, Inputs};
use super::{Station, freshness, with_sections};
use crate::agent::{Files, Input, Setting, Study};

/// A day, with what it was made from.
#[derive(Clone)]
pub struct Case {
    pub snapshot: Arc<Snapshot<Inputs>>,
    pub inputs: Arc<Inputs>,
    pub conditions: Arc<Conditions>,
    pub day: Arc<Day>,
    digest: Digest,
}

impl Station {
    /// The input to certify from. It blocks.
    pub(super) fn study(&self, setting: &Setting) -> Input<Case> {
        let snapshot = self.inbox.snapshot();
        // Taken first, so that it never names newer readings than the study has.
        let files = snapshot.value.as_ref().map(|inputs| self.files(inputs));
        let study = || {
            freshness::check_refusals(&snapshot)?;
            let case = self.case(&snapshot, setting)?;
            if self.plant.is_none() {
                self.check_ages()?;
                freshness::check_readings(&case.inputs, &case.day)?;
            }
            let terms = crate::terms(&case.inputs.area);
            let digest = Digest::of(format!("{} {terms:?}", case.digest).as_bytes());
            Ok(Study {
                digest,
                terms,
                day: case,
            })
        };
        Input {
            files: Files {
                model: files.unwrap_or(Digest::of(&[])),
                readings: snapshot.files.get(CHARGE).map(|it| Digest::of(&it.bytes)),
            },
            study: study(),
        }
    }

    fn files(&self, inputs: &Inputs) -> Digest {
        let Some((plant, readings)) = &self.plant else {
            return inputs.files;
        };
        let readings = readings.snapshot();
        let read = |name: &str| Some(readings.files.get(name)?.bytes.to_vec());
        with_sections(inputs.files, &plant.ties, read)
    }

    /// It blocks, unless nothing has changed since the last call.
    pub fn case(
        &self,
        snapshot: &Arc<Snapshot<Inputs>>,
        setting: &Setting,
    ) -> Result<Case, String> {
        let inputs = snapshot.value.clone()?;
        let conditions = self.conditions(&inputs, setting)?;
        let mut last = super::lock(&self.last_case);
        let same =
            |case: &Case| Arc::ptr_eq(&case.inputs, &inputs) && *case.conditions == conditions;
        if let Some(case) = last.take().filter(same) {
            return Ok(last.insert(case).clone());
        }
        let day = inputs.area.day(&conditions).map_err(|e| e.to_string())?;
        let case = Case {
            snapshot: snapshot.clone(),
            inputs,
            conditions: Arc::new(conditions),
            digest: Digest(day.digest()),
            day: Arc::new(day),
        };
        Ok(last.insert(case).clone())
    }

    pub(super) fn conditions(
        &self,
        inputs: &Inputs,
        setting: &Setting,
    ) -> Result<Conditions, String> {
        let ties = &self.config.ties;
        let configured = |id: &&String| ties.iter().any(|tie| tie.tie == **id);
        if let Some(id) = setting.feeders.keys().find(|id| !configured(id)) {
            return Err(format!("the config file gives no branch for tie {id}"));
        }
        let mut branches = inputs.branches.clone();
        for tie in ties {
            let feeder = setting.feeders.get(&tie.tie);
            let feeder = feeder.ok_or_else(|| format!("tie {} is not enrolled", tie.tie))?;
            branches.insert(tie.branch, *feeder == inputs.area.settings.id);
        }
        let simulated = self.plant.as_ref().map(|(plant, readings)| {
            readings.scan();
            let charges = plant.charges(&inputs.area, &*readings.snapshot().value.clone()?);
            charges.map_err(|error| error.to_string())
        });
        let simulated = simulated.transpose()?;
        let charges = simulated.as_ref().unwrap_or(&inputs.charges);
        Ok(Conditions {
            start: setting.start,
            periods: setting.periods,
            branches,
            out_of_service: inputs.outages.clone(),
            stores: super::lock(&self.followed).project(charges, setting.start),
        })
    }
}
