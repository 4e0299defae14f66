//! The day's iterate apart from its problem, so that the solve of a day much like it can start there.

use super::team::TeamIterate;
use super::{BARRIER_FALL, Changes, Joint, Pace, Periods, grid_weight};
use crate::GridState;
use crate::area::{AreaSet, Mark};
use crate::network::GridIterate;
use crate::ramp::{Foothold, Footing, Warm};
use crate::roster::Roster;

pub struct Waypoint {
    footing: Footing,
    /// By place among all areas.
    marks: Vec<Option<Mark>>,
    reached: f64,
    barrier: f64,
    pace: Pace,
}

impl Waypoint {
    /// Whether the area in this place had this very set.
    pub fn knows(&self, index: usize, set: &AreaSet) -> bool {
        self.mark(index).is_some_and(|it| it.is_of(set))
    }

    pub fn mark(&self, index: usize) -> Option<&Mark> {
        self.marks.get(index)?.as_ref()
    }

    /// How many were flexible.
    pub fn areas(&self) -> usize {
        self.marks.iter().flatten().count()
    }
}

impl<'a> Joint<'a> {
    pub fn waypoint(&mut self) -> Waypoint {
        let (roster, crew) = (self.roster, self.roster.day.crew);
        let mut marks = Vec::new();
        let found = crew.map(&self.teams, TeamIterate::marks);
        for (area, mark) in roster.members().zip(found.into_iter().flatten()) {
            marks.resize_with(marks.len().max(area.index + 1), || None);
            marks[area.index] = Some(mark);
        }
        Waypoint {
            footing: Foothold::of_each(crew, &mut self.periods.all, self.periods.ramps.as_ref()),
            marks,
            reached: self.reached,
            barrier: self.barrier,
            pace: self.pace.clone(),
        }
    }

    pub fn states(&self) -> Vec<GridState> {
        let crew = self.roster.day.crew;
        crew.map(self.periods.iter(), |it| it.grid.state())
    }

    /// The day must have the same sites, ramps and equipment as the waypoint's.
    /// New sets come in at this multiple of its barrier.
    pub fn resumed(roster: &'a Roster<'a>, from: &Waypoint, softness: f64) -> Self {
        let (day, starts) = (roster.day, Warm::at(roster.day, &from.footing));
        let prices = Vec::from_iter(starts.periods.iter().map(GridIterate::site_prices));
        let mut changes = Changes::new(roster);
        let next = (BARRIER_FALL * from.barrier, from.pace.damping);
        let teams = roster.teams.iter().zip(changes.of_each_team());
        let teams = day.crew.map(teams, |(team, drifts)| {
            TeamIterate::resumed(
                team,
                &prices,
                (&from.marks, from.reached * softness),
                next,
                drifts,
            )
        });
        Self {
            roster,
            teams,
            periods: Periods::new(day, starts),
            changes,
            barrier: from.barrier,
            reached: from.reached,
            grid_weight: grid_weight(day),
            pace: from.pace.clone(),
            unplanned: None,
            cost: f64::INFINITY,
            of_areas: 0.0,
            steps: 0,
            rounds: 0,
        }
    }

    /// Has the next step aim no lower than the last did.
    pub fn go_no_deeper(&mut self) {
        self.barrier = self.barrier.max(self.reached);
    }

    /// Takes a step that goes no deeper than the waypoint.
    pub fn hover(&mut self, at: &Waypoint) -> f64 {
        let gap = self.improve(0.0);
        (self.barrier, self.pace) = (at.barrier, at.pace.clone());
        gap
    }
}
