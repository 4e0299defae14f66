//! Model-checks the joining rule through changes of members, with Raft itself taken on trust.
//!
//! The log holds only memberships. Any replica may lag. At any moment the power fails, and fewer
//! than half of the members' disks are wiped or rolled back. No replica may then join without the
//! last change, whichever of the others answer it.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

use super::{Answer, Ballot, Fingerprint, Position, ReplicaId, Round, is_majority, must_all_know};

const REPLICAS: u64 = 6;
const CHANGES: usize = 3;

struct Changes {
    founders: u64,
    asks_everyone: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    log: Vec<BTreeSet<ReplicaId>>,
    /// How many entries each replica has.
    held: [usize; REPLICAS as usize + 1],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    CatchUp(ReplicaId),
    /// Adds or removes a replica.
    Change(ReplicaId),
}

fn subsets(of: &BTreeSet<ReplicaId>) -> impl Iterator<Item = BTreeSet<ReplicaId>> {
    (0..1 << of.len()).map(|bits| {
        let chosen = of.iter().enumerate().filter(|(at, _)| bits >> at & 1 == 1);
        chosen.map(|(_, &id)| id).collect()
    })
}

impl State {
    fn voters(&self) -> &BTreeSet<ReplicaId> {
        &self.log[self.log.len() - 1]
    }

    fn is_current(&self, id: ReplicaId) -> bool {
        self.held[id as usize] == self.log.len()
    }

    /// On the members before the last change, and on those after it.
    fn is_committed(&self) -> bool {
        let both = &self.log[self.log.len().saturating_sub(2)..];
        is_majority(both, |id| self.is_current(id))
    }

    fn answer(&self, held: usize) -> Answer {
        let last = held.checked_sub(1);
        Answer {
            running: false,
            ballot: Ballot::default(),
            last: last.map(|index| Position {
                written_under: Ballot::default(),
                index: index as u64,
            }),
            voters: Vec::from_iter(last.map(|index| self.log[index].clone())),
        }
    }

    /// Whether some replicas join an earlier membership, if the `lost` disks keep this many entries.
    fn forks(&self, lost: &BTreeSet<ReplicaId>, kept: usize) -> bool {
        let answer = |id: ReplicaId| match self.held[id as usize] {
            held if lost.contains(&id) => self.answer(held.min(kept)),
            held => self.answer(held),
        };
        subsets(&(1..=REPLICAS).collect()).any(|heard| {
            let Some(&me) = heard.first() else {
                return false;
            };
            let boots = Fingerprint::default();
            let mut round = Round::new(me, boots, answer(me));
            (heard.iter()).for_each(|&id| round.record(id, boots, answer(id)));
            (round.safe_choice()).is_some_and(|it| it.last.index + 1 < self.log.len() as u64)
        })
    }
}

impl Model for Changes {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            log: vec![(1..=self.founders).collect()],
            held: std::array::from_fn(|id| (id as u64 <= self.founders).into()),
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend((1..=REPLICAS).flat_map(|id| [Action::CatchUp(id), Action::Change(id)]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, mut voters) = (state.clone(), state.voters().clone());
        match action {
            Action::CatchUp(id) => {
                let mut both = state.log.iter().rev().take(2);
                both.any(|voters| voters.contains(&id)).then_some(())?;
                next.held[id as usize] = state.log.len();
            }
            Action::Change(id) => {
                (state.is_committed() && state.log.len() <= CHANGES).then_some(())?;
                if !voters.remove(&id) {
                    let must_ask = self.asks_everyone && must_all_know(voters.len());
                    (!must_ask || voters.iter().all(|&it| state.is_current(it))).then_some(())?;
                    next.held[id as usize] = state.log.len();
                    voters.insert(id);
                }
                (voters.len() > 1).then_some(())?;
                next.log.push(voters);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no fork", |_, state: &State| {
            let voters = state.voters();
            let mut losses = subsets(voters).filter(|it| it.len() == (voters.len() - 1) / 2);
            !state.is_committed()
                || !losses.any(|lost| (0..state.log.len()).any(|kept| state.forks(&lost, kept)))
        })]
    }
}

fn forks(founders: u64, asks_everyone: bool) -> bool {
    let changes = Changes {
        founders,
        asks_everyone,
    };
    let checked = changes.checker().spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    let fork = checked.discovery("no fork");
    fork.inspect(|path| println!("{path}")).is_some()
}

#[test]
fn three_replicas_change_without_a_fork() {
    assert!(!forks(3, true));
}

#[test]
#[ignore = "takes minutes of processor time"]
fn five_replicas_change_without_a_fork() {
    assert!(!forks(5, true));
}

#[test]
fn growing_behind_a_members_back_can_fork() {
    assert!(forks(3, false));
}
