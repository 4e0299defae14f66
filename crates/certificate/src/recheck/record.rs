//! A stored summary and its evidence, as every check reads them.

use std::borrow::Cow;

use grid::{Day, Period};
use num_complex::Complex32;
use summary::Summary;

use crate::checker::{firm, hinted_outputs, most_nudge_mva, plans, proved_powers, rows};
use crate::energy::{self, Accounts, Offer, upgraded};
use crate::outer::{Hint, offered};
use crate::polygon::Polygon;
use crate::{
    Decoder, Draft, Evidence, FREE_NUDGE_MVA, Facet, Frame, Rejected, Triangulation, least_use,
};

/// Processors round the plan's power flow differently, by less than this.
const SLACK_MVA: f64 = 1e-4;
pub(super) const DAMAGED: Rejected = Rejected::Unreadable("it is damaged");
pub(super) const TOO_TOLERANT: &str = "its tolerance is too large";
pub(super) const CHANGED: &str = "its witnesses no longer have the power flows on record, so the area's files or the evidence have changed";

/// A summary and its evidence, which fit a day. Nothing in it is proved.
pub struct Record<'a> {
    pub(super) day: Cow<'a, Day>,
    /// In today's columns.
    pub(super) summary: Cow<'a, Summary>,
    pub(super) evidence: &'a Evidence,
    pub(super) frames: Vec<Frame>,
}

/// One period of it, whose witnesses keep the devices' limits.
pub(super) struct Sheet {
    /// As its proof takes them.
    pub figures: Period,
    pub draft: Draft,
    pub triangulation: Triangulation,
}

/// What a period's outer bound was worked out from.
pub struct Hints {
    /// Each with the outputs at which it was found.
    pub found: Vec<(Hint, Vec<Complex32>)>,
    pub tolerance_mva: f64,
    pub offered: Polygon,
}

impl<'a> Record<'a> {
    pub fn new(
        day: &'a Day,
        summary: &'a Summary,
        evidence: &'a Evidence,
    ) -> Result<Self, Rejected> {
        summary.validate()?;
        let starts = summary.periods.iter().map(|it| it.start);
        if evidence.periods() != day.periods || starts.ne((0..day.periods).map(|it| day.time(it))) {
            return Err(Rejected::Differs("it covers other periods".into()));
        }
        if (&summary.area, summary.interface_voltage_pu) != (&day.area, day.band) {
            return Err(Rejected::Differs("its area or its band differs".into()));
        }
        if !evidence.is_for(day) {
            return Err(Rejected::Differs("the evidence names other devices".into()));
        }
        let day = match evidence.is_held_firm() {
            true => Cow::Owned(day.held_firm()),
            false => Cow::Borrowed(day),
        };
        let frames = evidence.frames(&day).ok_or(DAMAGED)?;
        let upgraded = upgraded(&day, &Vec::from_iter(&frames), summary);
        Ok(Self {
            day,
            summary: upgraded.map_or(Cow::Borrowed(summary), Cow::Owned),
            evidence,
            frames,
        })
    }

    /// As the proof took it.
    pub fn day(&self) -> &Day {
        &self.day
    }

    /// Gives the largest tolerance that the plans allow a summariser to choose.
    pub(super) fn check_plans(&self) -> Result<f64, Rejected> {
        let plans = plans(&self.day);
        let most_tolerance = most_nudge_mva(&plans) - FREE_NUDGE_MVA + SLACK_MVA;
        for (index, (claimed, plan)) in self.summary.periods.iter().zip(plans).enumerate() {
            let is_near = |(one, other): (&f64, f64)| (one - other).abs() <= SLACK_MVA;
            let found = [plan.exchange.re, plan.exchange.im].map(|it| f64::from(it as f32));
            if !claimed.plan.iter().zip(found).all(is_near) {
                let cause =
                    "its plan is not the area's, so the area's files or the summary have changed";
                return Err(Rejected::period(index, cause));
            }
            // What dead bands add is known only once the period is proved.
            let chosen = match self.day.network.has_play() {
                true => self.sheet(index)?.draft.nudge_mva() - FREE_NUDGE_MVA,
                false => claimed.tolerance_mva.unwrap_or(0.0),
            };
            if chosen > most_tolerance {
                return Err(Rejected::period(index, TOO_TOLERANT));
            }
        }
        Ok(most_tolerance)
    }

    pub(super) fn sheet(&self, period: usize) -> Result<Sheet, Rejected> {
        let (day, page) = (self.day(), self.evidence.page(period, true).ok_or(DAMAGED)?);
        let figures = firm::figures(day, period, self.evidence.is_firm(period));
        let powers = proved_powers(day, &figures);
        let may_err = day.forecast_error.solar > 0.0;
        let of_earlier_releases = &powers[..if may_err { day.devices.len() } else { 0 }];
        if page.proved_powers != powers && page.proved_powers != of_earlier_releases {
            return Err(Rejected::period(period, CHANGED));
        }
        let witnesses = page.witnesses.unpack(day.devices.len()).witnesses();
        let draft = Draft {
            witnesses: witnesses.ok_or(DAMAGED)?,
            triangles: page.triangulation.triangles.clone(),
            poles: page.triangulation.poles.clone(),
            hints: page.hints,
        };
        if !(draft.is_well_formed(day) && page.frame.leeway(day, &figures).is_lawful()) {
            let cause = "its witnesses don't fit the area's devices";
            return Err(Rejected::period(period, cause));
        }
        let triangulation = page.triangulation;
        let is_pulled = |slot: usize| {
            let (corner, role) = (triangulation.corners[slot], draft.witnesses[slot].role);
            (0.0..=1.0).contains(&corner.pull)
                && corner.share == (1.0 - corner.pull) * role.energy_use()
        };
        if !(triangulation.is_for(draft.witnesses.len()) && draft.used().all(is_pulled)) {
            return Err(DAMAGED);
        }
        Ok(Sheet {
            figures,
            draft,
            triangulation,
        })
    }

    /// Those that bound a period's exchange.
    pub(super) fn facets(&self, period: usize, sheet: &Sheet) -> Vec<Facet> {
        let rows = self.summary.periods[period].facets.iter();
        Vec::from_iter(rows.filter_map(|row| Facet::from_row(row, sheet.draft.poles.len())))
    }

    pub fn hints(&self, period: usize) -> Result<Hints, Rejected> {
        let Sheet { figures, draft, .. } = self.sheet(period)?;
        let mut decoder = Decoder::new(&self.day, &figures, &self.frames[period]);
        let witness = |slot: usize| draft.witnesses.get(slot).cloned();
        let outputs =
            hinted_outputs(&self.day, &mut decoder, &draft.hints, witness).ok_or(DAMAGED)?;
        let rows = self.summary.periods[period].facets.iter();
        Ok(Hints {
            offered: offered(rows.filter_map(|row| Facet::from_row(row, 0))),
            tolerance_mva: draft.nudge_mva(),
            found: draft
                .hints
                .into_iter()
                .map(|it| it.1)
                .zip(outputs)
                .collect(),
        })
    }

    /// At least each period's distance from any point within its own `outer` to its set. `None` if no
    /// series is found within the set.
    pub fn errors_mva(&self) -> Option<Vec<f64>> {
        let accounts = Accounts::read(&self.summary)?;
        let layout = accounts.layout();
        let of_period = |period: &summary::Period| {
            let read = period
                .facets
                .iter()
                .filter_map(|row| Facet::from_row(row, layout.poles));
            // Any further row or coefficient may cut the set, unseen.
            Some(Vec::from_iter(read)).filter(|it| rows(it, layout) == period.facets)
        };
        let facets: Vec<_> = self
            .summary
            .periods
            .iter()
            .map(of_period)
            .collect::<Option<_>>()?;
        let offer = |(index, period): (usize, &summary::Period)| {
            let triangulation = self.evidence.page_in(index, &mut Vec::new())?.triangulation;
            Some(Offer {
                facets: &facets[index],
                least_use: least_use(&triangulation, &facets[index])?,
                outer: period.outer.slice(&[], 0.0),
            })
        };
        let offers: Option<Vec<_>> = self.summary.periods.iter().enumerate().map(offer).collect();
        energy::errors(&accounts, &offers?)
    }
}
