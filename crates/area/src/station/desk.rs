//! The one place where a running area writes or removes output files, and books what then stands.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use jiff::Timestamp;

use super::aim::Aim;
use super::course::{Course, PATIENCE};
use super::gain::Gains;
use super::guard::Job;
use super::outputs::{self, Output};
use super::{Station, lock};
use crate::turns::Urgency;

/// What the files have. `None` is a file that this process has not written, or could not.
#[derive(Default)]
pub struct Desk {
    running: Option<Vec<Arc<Output>>>,
    now: Option<Arc<Output>>,
    /// What the day's files are of, and whether they have only its first period.
    day: Option<(Arc<Output>, bool)>,
    /// What they are about to be given.
    next_day: Option<Arc<Output>>,
    /// Since when they may have been wrong.
    pub doubt: Option<Instant>,
    pub has_failed: bool,
}

impl Station {
    /// Gives the files the first period of each aim, which are in order.
    pub(super) fn publish(&self, desk: &mut Desk, aims: &[Arc<Aim>], is_live: bool) {
        let (newest, earlier) = aims.split_last().expect("there is an aim");
        let (folder, output) = (&self.outputs, &newest.output);
        let earlier = Vec::from_iter(earlier.iter().map(|it| it.output.clone()));
        if !outputs::are_present(folder, !earlier.is_empty()) {
            (desk.running, desk.now) = (None, None);
        }
        let is_like = |own: &Arc<Output>, other: &Arc<Output>| {
            Arc::ptr_eq(own, other) || own.starts_like(other)
        };
        let mut results = Vec::new();
        if !(desk.running.as_ref()).is_some_and(|own| {
            own.len() == earlier.len() && own.iter().zip(&earlier).all(|(a, b)| is_like(a, b))
        }) {
            let written = outputs::write_running(folder, &earlier);
            desk.running = written.is_ok().then_some(earlier);
            self.running_changed.send_replace(());
            results.push(written);
        }
        if !desk.now.as_ref().is_some_and(|own| is_like(own, output)) {
            let written = output.write_now(folder);
            desk.day.take_if(|_| desk.now.is_none() || written.is_err());
            desk.now = written.is_ok().then(|| output.clone());
            results.push(written);
        }
        self.book(desk, aims, is_live, !results.is_empty());
        if desk.now.is_none() {
            desk.next_day = None;
            self.day_failed(output);
        } else if output.outputs.len() <= 1 && !desk.has_day(output) {
            results.push(self.write_first_of_day(desk, output));
        }
        let written = results.into_iter().collect::<io::Result<()>>();
        desk.has_failed = written.is_err();
        self.set_fault(Job::Steer, written.err().map(Into::into));
    }

    /// Books what the files really have, from now on. A trial's plant takes each period whole.
    fn book(&self, desk: &Desk, aims: &[Arc<Aim>], is_live: bool, has_written: bool) {
        let standing = has_written.then(|| outputs::standing(&self.outputs));
        let (unordered, now) = (self.unordered(), self.now());
        let mut followed = lock(&self.followed);
        let mut is_changed = false;
        let mut book = |followed: &mut super::Followed, start, gains: &Gains| {
            is_changed |= followed.book(start, if is_live { now } else { start }, gains);
        };
        let mut has_moved = false;
        if let Some(standing) = standing {
            has_moved = standing != followed.standing;
            let before = std::mem::replace(&mut followed.standing, standing);
            let periods = before
                .into_keys()
                .chain(aims.iter().map(|it| it.output.start));
            let gone = |start: &Timestamp| is_live && !followed.standing.contains_key(start);
            for start in Vec::from_iter(periods.filter(gone)) {
                book(&mut followed, start, &unordered(start));
            }
        }
        for (place, aim) in aims.iter().enumerate() {
            let is_written = match place + 1 == aims.len() {
                true => desk.now.is_some(),
                false => desk.running.is_some(),
            };
            let start = aim.output.start;
            if is_live && !followed.standing.contains_key(&start) {
                book(&mut followed, start, &unordered(start));
            } else if is_written && (is_live || !aim.is_stopgap) {
                book(&mut followed, start, &aim.gains);
            }
        }
        if has_written || is_changed {
            if has_moved || is_changed {
                followed.rely_on(&self.clock);
            }
            followed.cycle = aims[aims.len() - 1].output.cycle;
            followed.forget_before(aims[0].output.start);
            self.ask(Job::Book);
        }
        if is_changed {
            self.input_changed();
        }
    }

    /// Has the whole day written. If that or its search is slow, the files get its first period alone.
    pub(super) fn publish_day(&self, desk: &mut Desk, courses: &[Course]) {
        let (Some(newest), true) = (courses.last(), desk.now.is_some()) else {
            desk.doubt = None;
            return;
        };
        let output_of = |course: &Course| course.aim.as_ref().map(|it| it.output.clone());
        let output = output_of(newest).expect("it is published");
        let is_true = desk.day.as_ref().is_some_and(|(day, is_cut)| {
            match courses.iter().find(|it| it.orders.start == day.start) {
                Some(course) => {
                    let is_same = output_of(course).is_some_and(|it| Arc::ptr_eq(&it, day));
                    is_same && (*is_cut || day.outputs.len() <= 1 || !course.is_searching())
                }
                None => !newest.orders.is_live,
            }
        });
        let may_be_wrong = !is_true && (desk.day.is_some() || outputs::has_day(&self.outputs));
        desk.doubt = may_be_wrong.then(|| desk.doubt.unwrap_or_else(Instant::now));
        if desk.doubt.take_if(|it| it.elapsed() >= PATIENCE).is_some() {
            let written = self.write_first_of_day(desk, &output);
            self.set_fault(Job::Day, written.err().map(Into::into));
        }
        let is_cut = desk.day.as_ref().is_some_and(|it| it.1);
        if desk.has_day(&output) || is_cut && newest.is_searching() {
            desk.next_day = None;
        } else if (desk.next_day.replace(output.clone()))
            .is_none_or(|it| !Arc::ptr_eq(&it, &output))
        {
            self.ask(Job::Day);
        }
    }

    fn write_first_of_day(&self, desk: &mut Desk, output: &Arc<Output>) -> io::Result<()> {
        desk.next_day = None;
        let drafts = output.first_alone().draft_day(&self.outputs, "draft");
        self.finish_day(desk, output, output.outputs.len() > 1, drafts)
    }

    /// Writes the day that is due, which may be megabytes, without holding up the guard. It blocks.
    pub(super) fn write_day(&self) -> io::Result<()> {
        let steering = lock(&self.steering);
        let (Some(output), day) = (steering.desk.next_day.clone(), &steering.desk.day) else {
            return Ok(());
        };
        // New orders can wait for other areas' results. Outputs that are now wrong can't.
        let urgency = match day.as_ref().is_some_and(|it| it.0.cycle == output.cycle) {
            true => Urgency::Verification,
            false => Urgency::Errand,
        };
        drop(steering);
        let turn = self.await_turn(urgency);
        let drafts = output.draft_day(&self.outputs, "long-draft");
        drop(turn);
        let desk = &mut lock(&self.steering).desk;
        if desk
            .next_day
            .as_ref()
            .is_some_and(|it| Arc::ptr_eq(it, &output))
        {
            self.finish_day(desk, &output, false, drafts)?;
            desk.next_day = None;
            self.stir.notify_one();
        }
        Ok(())
    }

    fn finish_day(
        &self,
        desk: &mut Desk,
        output: &Arc<Output>,
        is_cut: bool,
        drafts: io::Result<[outputs::Draft; 2]>,
    ) -> io::Result<()> {
        let written = outputs::finish_day(&self.outputs, drafts);
        (desk.day, desk.doubt) = (written.is_ok().then(|| (output.clone(), is_cut)), None);
        written.inspect_err(|_| self.day_failed(output))?;
        *lock(&self.unwritten) = None;
        self.instructed.send_replace(());
        if !is_cut {
            self.note_done(Job::Day, output.cycle);
        }
        Ok(())
    }

    /// Missing files mean hold, so the local API says that too.
    fn day_failed(&self, output: &Output) {
        let hold = Some(Output::hold(output.cycle, output.start).empty_json());
        if std::mem::replace(&mut *lock(&self.unwritten), hold.clone()) != hold {
            self.instructed.send_replace(());
        }
    }
}

impl Desk {
    fn has_day(&self, output: &Arc<Output>) -> bool {
        (self.day.as_ref()).is_some_and(|(day, is_cut)| !is_cut && Arc::ptr_eq(day, output))
    }
}
