//! Model-checks the joining rule through changes of members, with Raft itself taken on trust.
//!
//! The log holds only memberships. Any replica may lag. At any moment some majority saves a write:
//! one that has the last entry, or one that has elected a leader without it. Then the power fails,
//! and fewer than half of the voters' disks are wiped or rolled back. No replica may then join
//! without that write, whichever of the others answer it. Those that were removed answer too, with
//! the disks that they had or with empty ones.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, Model, Property};

use super::{Answer, Ballot, Fingerprint, Position, ReplicaId, Round, is_majority, must_all_know};

type Set = BTreeSet<ReplicaId>;
/// How many entries a replica has, and how many its landmark stands for.
type Disk = (usize, usize);

#[derive(Clone, Copy)]
struct Changes {
    founders: u64,
    replicas: u64,
    changes: usize,
    asks_everyone: bool,
    names_both_sets: bool,
    heeds_doubt: bool,
    loss: Loss,
    /// If given, an earlier release wrote this many entries, and the rest are of a later era.
    era_after: Option<usize>,
}

#[derive(Clone, Copy, PartialEq)]
enum Loss {
    /// A state folder is wiped or rolled back, and the landmark survives.
    State,
    /// A machine is wiped, landmark and all.
    Machine,
    /// A machine is wiped or rolled back, landmark and all. No removed one is wiped.
    MachineGoesBack,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    log: Vec<Vec<Set>>,
    /// How many entries each replica has, by its number.
    held: Vec<usize>,
    /// How many its landmark stands for. It moves only when a change waits for that.
    marked: Vec<usize>,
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

    /// Moves the landmarks of this many replicas that have the whole log.
    fn mark(&mut self, among: &Set, count: usize) -> Option<()> {
        let current = Vec::from_iter(among.iter().copied().filter(|&id| self.is_current(id)));
        for &id in current.get(..count)? {
            self.marked[id as usize] = self.log.len();
        }
        Some(())
    }

    fn answer(&self, (held, marked): Disk, era_after: Option<usize>) -> Answer {
        let is_early = |entries| era_after.is_some_and(|it| entries <= it);
        let ballot = |entries| match era_after.is_none() || is_early(entries) {
            true => Ballot::default(),
            false => Ballot::default().in_a_new_era(0),
        };
        // Index 0 is that of a cluster that has yet to elect a leader.
        let end = |entries: usize| {
            (entries > 0).then_some(Position {
                written_under: ballot(entries),
                index: entries as u64,
            })
        };
        Answer {
            ballot: ballot(held),
            last: end(held),
            is_of_earlier_release: held > 0 && is_early(held),
            voters: self.log[..held].last().cloned().unwrap_or_default(),
            landmark: end(marked),
            landmark_members: self.log[..marked]
                .last()
                .map(|it| everyone(it))
                .unwrap_or_default(),
            ..Answer::default()
        }
    }

    /// Whether a write that follows this many entries can be lost.
    fn can_lose_a_write_after(&self, entries: usize, model: &Changes) -> bool {
        let voters = &self.log[entries - 1];
        let members = everyone(voters);
        let mut writers = members.clone();
        writers.retain(|&id| self.held[id as usize] == entries);
        let allowed = (members.len() - 1) / 2;
        let losses = || subsets(members.clone()).filter(|it| it.len() == allowed);
        let is_quorum = |some: &Set| is_majority(voters, |id| some.contains(&id));
        // More writers only leave fewer replicas to fork.
        let is_least = |some: &Set| some.iter().all(|id| !is_quorum(&(some - &[*id].into())));
        let quorums = subsets(writers).filter(|it| is_quorum(it) && is_least(it));
        quorums.into_iter().any(|quorum| {
            losses().any(|lost| {
                // Whoever hears from a sound copy of the write takes it.
                let ids = (1..self.held.len() as u64).filter(|id| !(&quorum - &lost).contains(id));
                let disks = |id| {
                    let fate = (lost.contains(&id), !members.contains(&id));
                    (id, self.disks(id, fate, model.loss))
                };
                self.forks(&ids.map(disks).collect(), model)
            })
        })
    }

    /// What a replica may come back with.
    fn disks(&self, id: ReplicaId, (is_lost, is_out): (bool, bool), loss: Loss) -> Vec<Disk> {
        let (held, marked) = (self.held[id as usize], self.marked[id as usize]);
        let was_removed = is_out && !everyone(self.voters()).contains(&id) && held > 0;
        match loss {
            Loss::State if is_lost => (0..=held).map(|kept| (kept, marked)).collect(),
            Loss::State if was_removed => vec![(held, marked), (0, marked)],
            Loss::Machine if is_lost => vec![(0, 0)],
            Loss::Machine if was_removed => vec![(held, marked), (0, 0)],
            Loss::MachineGoesBack if is_lost => (0..=held).map(|kept| (kept, 0)).collect(),
            _ => vec![(held, marked)],
        }
    }

    /// Whether some of these replicas join, with any of these disks.
    ///
    /// None is running, so a round needs the best log's source and all of that log's voters. Any
    /// other answer could only add doubt.
    fn forks(&self, disks: &BTreeMap<ReplicaId, Vec<Disk>>, model: &Changes) -> bool {
        let boots = Fingerprint::default();
        let mut sources = (disks.iter())
            .flat_map(|(&id, all)| all.iter().map(move |it| (id, it)))
            .filter(|(_, disk)| disk.0 > 0);
        sources.any(|(source, &(best, marked))| {
            let own = self.answer((best, marked), model.era_after);
            let mut others = everyone(&own.voters);
            others.remove(&source);
            let mut rounds = vec![Round::new(source, boots, own)];
            for id in others {
                let possible = disks.get(&id).into_iter().flatten();
                let heard = |&disk: &Disk| {
                    rounds.iter().cloned().map(move |mut round| {
                        round.record(id, boots, self.answer(disk, model.era_after));
                        round
                    })
                };
                rounds = (possible.filter(|it| it.0 <= best).flat_map(heard)).collect();
            }
            (rounds.iter()).any(|round| !model.heeds_doubt || round.safe_choice().is_some())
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
            marked: vec![0; self.replicas as usize + 1],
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
                    // Spares are all alike, so the first stands for them all.
                    (id == 1 || state.held[id as usize - 1] > 0).then_some(())?;
                    next.held[id as usize] = state.log.len();
                    new.insert(id);
                    next.marked[id as usize] = state.log.len();
                    next.mark(
                        old,
                        if must_ask {
                            old.len()
                        } else {
                            old.len() / 2 + 1
                        },
                    )?;
                } else {
                    // So are founders, until the first change.
                    (id == 1 || state.log.len() > 1).then_some(())?;
                    next.mark(&new, new.len() / 2 + 1)?;
                }
                (new.len() > 1).then_some(())?;
                let old = self.names_both_sets.then(|| old.clone());
                next.log.push(old.into_iter().chain([new]).collect());
            }
            (Action::Finish, [_, new]) if state.is_committed() => next.log.push(vec![new.clone()]),
            _ => return None,
        }
        // A landmark that shares its log's fate tells nothing more, and would multiply the states.
        if self.loss != Loss::State {
            next.marked.fill(0);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(
            "no fork",
            |model: &Self, state: &State| {
                let mut branches = (1..=state.log.len()).rev().take(2);
                !branches.any(|entries| state.can_lose_a_write_after(entries, model))
            },
        )]
    }
}

const THREE: Changes = Changes {
    founders: 3,
    replicas: 6,
    changes: 3,
    asks_everyone: true,
    names_both_sets: true,
    heeds_doubt: true,
    loss: Loss::MachineGoesBack,
    era_after: None,
};
const FOUR_CHANGES: Changes = Changes {
    changes: 4,
    ..THREE
};

fn forks(changes: Changes) -> bool {
    let checked = changes.checker().spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    let fork = checked.discovery("no fork");
    fork.inspect(|path| println!("{path}")).is_some()
}

/// [`State::forks`] builds no round that lacks one of them.
#[test]
fn while_none_runs_a_round_needs_every_voter_of_the_best_log() {
    let sets = || subsets((1..=6).collect()).filter(|it| !it.is_empty());
    let joint = sets().flat_map(|old| sets().map(move |new| vec![old.clone(), new]));
    for voters in joint.chain(sets().map(|it| vec![it])) {
        let state = State {
            log: vec![voters.clone()],
            held: Vec::new(),
            marked: Vec::new(),
        };
        let joins_without = |silent: Option<ReplicaId>| {
            let mut heard = (1..=7).filter(|&id| Some(id) != silent);
            let boots = Fingerprint::default();
            let mut round = Round::new(heard.next().unwrap(), boots, state.answer((1, 0), None));
            heard.for_each(|id| round.record(id, boots, state.answer((1, 0), None)));
            round.safe_choice().is_some()
        };
        assert!(joins_without(None), "{voters:?}");
        for silent in everyone(&voters) {
            assert!(!joins_without(Some(silent)), "{voters:?} without {silent}");
        }
    }
}

#[test]
fn three_replicas_go_through_any_three_changes_without_a_fork() {
    assert!(!forks(THREE));
}

#[test]
fn five_replicas_go_through_any_three_changes_without_a_fork() {
    assert!(!forks(Changes {
        founders: 5,
        ..THREE
    }));
}

#[test]
fn three_changes_and_lost_state_folders_fork_only_if_no_doubt_is_heeded() {
    assert_needs_doubt(Changes {
        loss: Loss::State,
        ..THREE
    });
}

#[test]
fn no_landmark_of_the_true_history_is_taken_to_be_void() {
    for (founders, changes) in [(3, 3), (1, 4)] {
        assert!(!forks(Changes {
            founders,
            changes,
            loss: Loss::State,
            era_after: Some(1),
            ..THREE
        }));
    }
}

#[test]
#[ignore = "takes minutes of processor time"]
fn four_changes_and_lost_state_folders_fork_only_if_no_doubt_is_heeded() {
    assert_needs_doubt(Changes {
        loss: Loss::State,
        ..FOUR_CHANGES
    });
}

#[test]
fn four_changes_and_wiped_machines_fork_only_if_no_doubt_is_heeded() {
    assert_needs_doubt(Changes {
        loss: Loss::Machine,
        ..FOUR_CHANGES
    });
}

#[test]
fn one_replica_grows_without_a_fork_only_if_doubt_is_heeded() {
    assert_needs_doubt(Changes {
        founders: 1,
        loss: Loss::State,
        ..FOUR_CHANGES
    });
}

fn assert_needs_doubt(changes: Changes) {
    assert!(!forks(changes));
    assert!(forks(Changes {
        heeds_doubt: false,
        ..changes
    }));
}

/// The machines of a former cluster are then just as a power cut would have left them. So it is
/// the clients that must refuse it.
#[test]
fn replicas_alone_cannot_tell_that_whole_machines_went_back_past_four_changes() {
    assert!(forks(FOUR_CHANGES));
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
