//! A 409 may have turned away its sender's latest word, so it raises an alarm. That is kept with the
//! documents, and only a higher revision ends it.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use tokio::time::sleep;

use super::Inlet;
use crate::holdings::Fact;
use crate::{Answer, Conflict, Name};

const TRY_AGAIN: Duration = Duration::from_secs(1);

impl Inlet {
    /// The alarm is raised at once, whatever the disk does.
    pub fn note_answer(&self, Name { file, revision }: &Name, answer: &Answer) {
        if let Answer::Conflict(cause) = answer {
            let standing = self.kept.holdings().standing(file).unwrap_or_default();
            let above = Name::new(file, standing.max(self.role.standing(file)).max(*revision));
            let conflict = Conflict {
                above,
                holds: false,
                cause: cause.clone(),
            };
            (self.conflicts).send_modify(|it| _ = it.insert(file.clone(), conflict));
        }
        self.show_conflicts();
    }

    /// Ends the conflict of a file of which this revision has been accepted elsewhere.
    pub async fn note_accepted(&self, name: Name) -> io::Result<()> {
        let ends = |it: &Conflict| it.above.file == name.file && it.above < name;
        (self.conflicts).send_if_modified(|all| all.extract_if(.., |_, it| ends(it)).count() > 0);
        if self.kept.holdings().conflicts().any(ends) {
            let passed = vec![Fact::Passed(name)];
            self.kept.change(|it, disk| it.record(disk, passed)).await?;
        }
        self.show_conflicts();
        Ok(())
    }

    pub(super) async fn save_conflicts(&self) -> io::Result<()> {
        let unsaved = self.conflicts.borrow().clone();
        if !unsaved.is_empty() {
            let all = Vec::from_iter(unsaved.values().cloned());
            (self.kept.change(|it, disk| it.add_conflicts(disk, all))).await?;
            (self.conflicts)
                .send_modify(|all| all.retain(|file, it| unsaved.get(file) != Some(it)));
        }
        Ok(())
    }

    /// Brings the alarms up to date with what is kept.
    pub fn show_conflicts(&self) {
        self.troubles.send_if_modified(|troubles| {
            let (unsaved, holdings) = (self.conflicts.borrow().clone(), self.kept.holdings());
            let unsaved = unsaved.values().filter(|it| !holdings.is_passed(&it.above));
            let all = holdings.conflicts().chain(unsaved);
            let alarms = all.map(|it| (it.above.file.clone(), it.cause.clone()));
            std::mem::replace(&mut troubles.alarms, alarms.collect()) != troubles.alarms
        });
    }

    pub(super) async fn keep_conflicts(&self) -> Infallible {
        let (mut holdings, mut unsaved) = (self.kept.watch(), self.conflicts.subscribe());
        loop {
            self.show_conflicts();
            if self.save_conflicts().await.is_err() {
                sleep(TRY_AGAIN).await;
                continue;
            }
            tokio::select! {
                biased;
                _ = holdings.changed() => {}
                _ = unsaved.changed() => {}
            }
        }
    }
}
