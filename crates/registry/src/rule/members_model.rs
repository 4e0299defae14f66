//! Model-checks the joining rule through changes of members, with Raft itself taken on trust.
//!
//! The log holds only memberships. Any replica may lag. At any moment some majority saves a write:
//! one that has the last entry, or one that has elected a leader without it. Then the power fails,
//! and fewer than half of the voters' disks are wiped or rolled back. No replica may then join
//! without that write, whichever of the others answer it.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

use super::{Answer, Ballot, Fingerprint, Position, ReplicaId, Round, is_majority, must_all_know};

type Set = BTreeSet<ReplicaId>;

#[derive(Clone, Copy)]
struct Changes {
    founders: u64,
    replicas: u64,
    changes: usize,
    asks_everyone: bool,
    names_both_sets: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    log: Vec<Vec<Set>>,
    /// How many entries each replica has, by its number.
    held: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    CatchUp(ReplicaId),
    /// Begins to add or remove a replica.
    Change(ReplicaId),
    Finish,
}

fn subsets(of: Set) -> impl Iterator<Item = Set> {
    (0..1 << of.len()).map(move |bits| {
        let chosen = of.iter().enumerate().filter(|(at, _)| bits >> at & 1 == 1);
        chosen.map(|(_, &id)| id).collect()
    })
}

fn everyone(voters: &[Set]) -> Set {
    voters.iter().flatten().copied().collect()
}

impl State {
    fn voters(&self) -> &[Set] {
        &self.log[self.log.len() - 1]
    }

    fn is_current(&self, id: ReplicaId) -> bool {
        self.held[id as usize] == self.log.len()
    }

    fn is_committed(&self) -> bool {
        is_majority(self.voters(), |id| self.is_current(id))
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
            voters: last.map_or(Vec::new(), |index| self.log[index].clone()),
        }
    }

    /// Whether a write that follows this many entries can be lost.
    fn can_lose_a_write_after(&self, entries: usize) -> bool {
        let voters = &self.log[entries - 1];
        let mut writers = everyone(voters);
        writers.retain(|&id| self.held[id as usize] == entries);
        let allowed = (everyone(voters).len() - 1) / 2;
        let losses = || subsets(everyone(voters)).filter(|it| it.len() == allowed);
        let is_quorum = |some: &Set| is_majority(voters, |id| some.contains(&id));
        subsets(writers).filter(is_quorum).any(|quorum| {
            losses().any(|lost| (0..=entries).any(|kept| self.forks(&quorum, &lost, kept)))
        })
    }

    /// Whether some replicas join without the write, if the `lost` disks keep this many entries.
    fn forks(&self, writers: &Set, lost: &Set, kept: usize) -> bool {
        let answer = |id: ReplicaId| match self.held[id as usize] {
            held if lost.contains(&id) => self.answer(held.min(kept)),
            held => self.answer(held),
        };
        // Whoever hears from a sound copy of the write takes it.
        let without =
            (1..self.held.len() as u64).filter(|id| lost.contains(id) || !writers.contains(id));
        subsets(without.collect()).any(|heard| {
            let Some(&me) = heard.first() else {
                return false;
            };
            let boots = Fingerprint::default();
            let mut round = Round::new(me, boots, answer(me));
            (heard.iter()).for_each(|&id| round.record(id, boots, answer(id)));
            round.safe_choice().is_some()
        })
    }
}

impl Model for Changes {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            log: vec![vec![(1..=self.founders).collect()]],
            held: Vec::from_iter((0..=self.replicas).map(|id| (id <= self.founders).into())),
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        let each = |id| [Action::CatchUp(id), Action::Change(id)];
        actions.extend((1..=self.replicas).flat_map(each).chain([Action::Finish]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match (action, state.voters()) {
            (Action::CatchUp(id), _) => {
                let mut both = state.log.iter().rev().take(2).flatten();
                both.any(|voters| voters.contains(&id)).then_some(())?;
                next.held[id as usize] = state.log.len();
            }
            (Action::Change(id), [old]) if state.is_committed() => {
                let made = state.log.iter().filter(|it| it.len() == 1).count() - 1;
                (made < self.changes).then_some(())?;
                let mut new = old.clone();
                if !new.remove(&id) {
                    let must_ask = self.asks_everyone && must_all_know(old.len());
                    (!must_ask || old.iter().all(|&it| state.is_current(it))).then_some(())?;
                    next.held[id as usize] = state.log.len();
                    new.insert(id);
                }
                (new.len() > 1).then_some(())?;
                let old = self.names_both_sets.then(|| old.clone());
                next.log.push(old.into_iter().chain([new]).collect());
            }
            (Action::Finish, [_, new]) if state.is_committed() => next.log.push(vec![new.clone()]),
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no fork", |_, state: &State| {
            let mut branches = (1..=state.log.len()).rev().take(2);
            !branches.any(|entries| state.can_lose_a_write_after(entries))
        })]
    }
}

const THREE: Changes = Changes {
    founders: 3,
    replicas: 6,
    changes: 2,
    asks_everyone: true,
    names_both_sets: true,
};

fn forks(changes: Changes) -> bool {
    let checked = changes.checker().spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    let fork = checked.discovery("no fork");
    fork.inspect(|path| println!("{path}")).is_some()
}

#[test]
fn three_replicas_change_without_a_fork() {
    assert!(!forks(THREE));
}

#[test]
#[ignore = "takes minutes of processor time"]
fn three_or_five_replicas_go_through_any_three_changes_without_a_fork() {
    for founders in [3, 5] {
        assert!(!forks(Changes {
            founders,
            changes: 3,
            ..THREE
        }));
    }
}

#[test]
fn growing_behind_a_members_back_can_fork() {
    assert!(forks(Changes {
        asks_everyone: false,
        ..THREE
    }));
}

#[test]
fn changing_in_a_single_step_can_fork() {
    assert!(forks(Changes {
        names_both_sets: false,
        ..THREE
    }));
}
