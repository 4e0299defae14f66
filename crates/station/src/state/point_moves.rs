//! Sees to it that no point's move is lost: the registry notes the last, and the two copies merge their states.

use std::sync::Arc;

use super::State;
use crate::telecontrol::{NotedMove, Points};

#[derive(Default)]
pub struct PointMoves {
    /// How many entries the record had once it had the last move.
    pub entries: u64,
    /// A move that the last process on this machine knew of, and that the record lacked at the start.
    forgotten: Option<NotedMove>,
    /// This standby's own points, while the active copy lacks something of them.
    ahead: Option<Arc<Points>>,
}

impl State {
    pub(super) fn date_move(&self, points: &mut Points) {
        let noted = self.note_check.note.last_move();
        points.note_move(self.record.writer, self.time(), noted);
    }

    pub(super) fn review_noted_move(&mut self) {
        let (note, points) = (&mut self.note_check.note, &self.record.points);
        let has_marks = note.points.iter().all(NotedMove::has_marks);
        if points.last_move > note.last_move() || points.last_move == note.last_move() && !has_marks
        {
            note.points = points.to_note();
        }
        let forgotten = self.point_moves.forgotten.as_ref();
        if let Some(later) = forgotten.and_then(|it| it.after(note.last_move())) {
            note.points = Some(later);
        }
    }

    pub fn recall_move(&mut self, last: Option<NotedMove>) {
        let forgotten = last.and_then(|it| it.after(self.record.points.last_move));
        let noted = &mut self.note_check.note.points;
        *noted = forgotten.clone().max(noted.take());
        self.point_moves.forgotten = forgotten;
    }

    pub fn noted_move(&self) -> Option<NotedMove> {
        self.note_check.note.points.clone()
    }

    /// The registry's last move of a point, if the record lacks that.
    pub(super) fn missed_move(&self) -> Option<&NotedMove> {
        let (noted, points) = (self.note_check.note.points.as_ref()?, &self.record.points);
        (Some(noted.last) > points.last_move && noted.last.count + points.read().len() > 0)
            .then_some(noted)
    }

    /// A restart would go back to the network before it.
    pub(super) fn unsaved_move(&self) -> Option<String> {
        let cause = self.saving.failure.as_ref()?;
        (self.saving.saved < self.point_moves.entries)
            .then(|| format!("a point's new state can't be saved: {cause}"))
    }

    /// What a standby keeps of the active copy's points. After a whole record, all that it has are from that
    /// copy, whose later word stands even if the time is set back.
    pub(super) fn mirrored_points(&mut self, theirs: &Points, is_whole: bool) -> Arc<Points> {
        let (mut merged, ahead) = (theirs.clone(), self.point_moves.ahead.take());
        let own = is_whole.then(|| self.record.points.clone()).or(ahead);
        self.point_moves.ahead = own.filter(|own| {
            merged.merge(own, self.time()).is_some() || is_whole && own.last_move > theirs.last_move
        });
        merged.into()
    }

    /// For the active copy.
    pub fn points_ahead(&self) -> Option<Arc<Points>> {
        self.point_moves.ahead.clone()
    }

    pub fn points(&self) -> Arc<Points> {
        self.record.points.clone()
    }

    /// Whether those would move a point here, or the last move has yet to be saved.
    pub fn lacks_move_of(&self, theirs: &Points) -> bool {
        let moved = Points::clone(&self.record.points).merge(theirs, self.time());
        moved.is_some_and(|it| !it.is_empty()) || self.saving.saved < self.point_moves.entries
    }

    pub(super) fn take_others_points(&mut self, theirs: &Points) {
        if self.heard.is_none() {
            return;
        }
        self.date_rows();
        let mut points = Points::clone(&self.record.points);
        let moved = points.merge(theirs, self.time()).unwrap_or_default();
        let is_up_to_date = match self.missed_move() {
            Some(missed) => theirs.last_move == Some(missed.last),
            None => !moved.is_empty(),
        };
        if is_up_to_date {
            self.date_move(&mut points);
        }
        self.keep_points(points, &moved);
    }
}
