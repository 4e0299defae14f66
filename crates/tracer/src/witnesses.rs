//! Turning a trace's answers into witnesses.

use crate::course::Answer;
use crate::solve::Solved;
use crate::{End, Goal, Outputs, Status, Task, Tracer, Witness};

impl Tracer<'_> {
    pub(crate) fn witnesses<T: Clone + Default>(
        &self,
        tasks: &[Task],
        mut write: impl FnMut(Outputs) -> Vec<T>,
    ) -> Vec<Witness<T>> {
        let powers = &self.search.devices.powers;
        let mut outputs = |solved: &Solved| {
            write(Outputs {
                powers,
                positions: &solved.positions,
                lanes: tasks.len(),
            })
        };
        let any_followed = self.lanes.iter().any(|lane| lane.followed);
        let mut following = if any_followed {
            outputs(&self.follower)
        } else {
            Vec::new()
        };
        let witness = |(index, outputs): (usize, T)| {
            let (task, lane, answers) = (&tasks[index], &self.lanes[index], self.answers(index));
            let mut ends = vec![End {
                outputs,
                exchange: pair(&answers[0]),
            }];
            if lane.two_dispatches {
                let outputs = if lane.followed {
                    std::mem::take(&mut following[index])
                } else {
                    ends[0].outputs.clone()
                };
                ends.insert(
                    1 - lane.leading_end,
                    End {
                        outputs,
                        exchange: pair(&answers[1]),
                    },
                );
            }
            let slack = answers[0].slack.min(answers[1].slack);
            let status = answers[0].status.max(answers[1].status);
            let status = match task.goal {
                Goal::Centre if slack < task.margin.slack() => Status::Infeasible,
                Goal::Centre => status.min(Status::Unsettled),
                _ => status,
            };
            Witness {
                status,
                ends,
                exchange: worse(self.goal(index), answers),
                slack: slack.into(),
            }
        };
        outputs(&self.leader)
            .into_iter()
            .enumerate()
            .map(witness)
            .collect()
    }
}

pub fn pair(answer: &Answer) -> [f64; 2] {
    [answer.exchange.re.into(), answer.exchange.im.into()]
}

/// The exchange of the end that does worse by a goal.
pub fn worse(goal: Goal, answers: [Answer; 2]) -> [f64; 2] {
    std::cmp::min_by(pair(&answers[0]), pair(&answers[1]), |a, b| {
        goal.merit(*a).total_cmp(&goal.merit(*b))
    })
}
