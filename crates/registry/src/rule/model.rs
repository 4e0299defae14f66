//! Model-checks the shipping recovery rule around a small abstract Raft.
//!
//! Each leader writes one entry. A request, once sent, may arrive at any time and any number of
//! times, even after its sender has died. An answer is counted at once, but the decision that rests
//! on it may come any time later, which covers answers that are slow.
//!
//! Nodes are named by machine. One machine beyond the replicas may start as a twin of the last.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{
    Answer, Ballot, Campaign, Fingerprint, Life, Position, ReplicaId, Round, Starts, is_majority,
};

const SAFE: &str = "no committed entry is lost";
const USEFUL: &str = "an entry commits after a recovery";

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    /// Replicas ask a running majority, but nobody can tell one start from another.
    NoBoots,
    /// A ballot outlives the boots that it was first sent under.
    BallotSurvivesBoots,
    /// Replicas that are still starting count towards the majority.
    StartingReplicasVouch,
    /// A boot doesn't say whose it is, so a twin goes unnoticed.
    BootsHaveNoNumber,
    /// A start recalls none of the others' boots.
    ForgetsOthers,
}

#[derive(Clone, Copy)]
struct Cluster {
    replicas: u64,
    /// Who may stand for election, in turn.
    candidates: &'static [ReplicaId],
    /// Who may start again, in turn, with or without its disk.
    restarts: &'static [ReplicaId],
    flaw: Flaw,
    /// How far each election raises the term.
    stride: u64,
    /// Otherwise it may start on an old disk, which the count of lost ones leaves out.
    twin_starts_empty: bool,
    /// Whose disks take no word of a start. If there are any, no disk is wiped.
    stuck: &'static [ReplicaId],
    /// Whether a start recalls the others' boots though there is no twin, as it really does.
    always_recalls: bool,
    /// Whether a start that keeps its disk keeps its machine's memory too.
    keeps_memory: bool,
}

/// The ballot and boot under which each entry was written. An empty log is a wiped disk.
type Log = Vec<(Ballot, u128)>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    boot: u128,
    life: Life,
    starts: Starts,
    campaign: Campaign,
    ballot: Ballot,
    log: Log,
    role: Role,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Stopped,
    Starting(Round),
    Follower,
    Candidate(BTreeSet<ReplicaId>),
    Leader(BTreeSet<ReplicaId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Request {
    ballot: Ballot,
    boot: u128,
    under: Fingerprint,
    log: Log,
    is_append: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    sent: Vec<Request>,
    committed: Log,
    elections: usize,
    restarts: usize,
    lost_an_entry: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Stand,
    Restart {
        wiped: bool,
    },
    Deliver {
        request: usize,
        to: ReplicaId,
    },
    /// Two replicas find that their boots differ. If the first is starting, the second answers it.
    Meet(ReplicaId, ReplicaId),
    /// Acts on the votes, acknowledgements or answers so far.
    Decide(ReplicaId),
}

fn position(log: &Log) -> Option<Position> {
    log.last().map(|&(written_under, _)| Position {
        written_under,
        index: log.len() as u64,
    })
}

impl State {
    fn node(&mut self, id: ReplicaId) -> &mut Node {
        &mut self.nodes[id as usize - 1]
    }
}

impl Node {
    fn boots(&self) -> Fingerprint {
        self.life.boots().fingerprint()
    }

    fn is_running(&self) -> bool {
        !matches!(self.role, Role::Starting(_) | Role::Stopped)
    }
}

impl Cluster {
    fn machines(&self) -> std::ops::RangeInclusive<ReplicaId> {
        1..=self.restarts.iter().copied().fold(self.replicas, u64::max)
    }

    fn has_twin(&self) -> bool {
        *self.machines().end() > self.replicas
    }

    fn number(&self, machine: ReplicaId) -> ReplicaId {
        machine.min(self.replicas)
    }

    fn voters(&self) -> Vec<BTreeSet<ReplicaId>> {
        vec![(1..=self.replicas).collect()]
    }

    fn answer(&self, node: &Node) -> Answer {
        Answer {
            running: node.is_running(),
            starts: node.starts.told_in(&node.life),
            ballot: node.ballot,
            last: position(&node.log),
            voters: self.voters(),
            ..Answer::default()
        }
    }

    fn start_round(&self, id: ReplicaId, node: &mut Node) {
        let own = Answer {
            running: self.flaw == Flaw::StartingReplicasVouch,
            ..self.answer(node)
        };
        node.role = Role::Starting(Round::new(self.number(id), node.boots(), own));
    }

    fn send(&self, state: &mut State, id: ReplicaId) -> Option<()> {
        let node = state.node(id);
        if self.flaw == Flaw::BallotSurvivesBoots {
            node.campaign = Campaign::default();
        }
        let request = Request {
            ballot: node.ballot,
            boot: node.boot,
            under: node.campaign.tag(node.ballot, node.boots())?,
            log: node.log.clone(),
            is_append: matches!(node.role, Role::Leader(_)),
        };
        if !state.sent.contains(&request) {
            state.sent.push(request);
        }
        Some(())
    }

    fn stand(&self, state: &mut State) -> Option<()> {
        let id = *self.candidates.get(state.elections)?;
        state.elections += 1;
        let node = state.node(id);
        node.is_running().then_some(())?;
        node.ballot = Ballot {
            term: node.ballot.term + self.stride,
            candidate: self.number(id),
        };
        node.role = Role::Candidate([self.number(id)].into());
        self.send(state, id)
    }

    fn restart(&self, state: &mut State, wiped: bool) -> Option<()> {
        let id = *self.restarts.get(state.restarts)?;
        (wiped || id <= self.replicas || !self.twin_starts_empty).then_some(())?;
        (!wiped || self.stuck.is_empty()).then_some(())?;
        state.restarts += 1;
        let boot = 1 << state.restarts;
        let node = state.node(id);
        (node.boot, node.campaign) = (boot, Campaign::default());
        let (number, mut former) = (self.number(id), node.life.to_save());
        // The others' boots multiply the states.
        let recalls = (self.has_twin() || self.always_recalls) && !self.stuck.contains(&id);
        if !recalls || self.flaw == Flaw::ForgetsOthers {
            former = vec![node.life.own()];
        }
        node.life = match self.flaw {
            Flaw::NoBoots => Life::begin(number, 1, &[]),
            Flaw::BootsHaveNoNumber => Life::begin(100 + boot as u64, boot, &[]),
            _ => Life::begin(number, boot, if wiped { &[] } else { &former }),
        };
        if wiped {
            (node.ballot, node.log, node.starts) = Default::default();
        }
        node.starts.resume(&node.life);
        self.start_round(id, node);
        let lost = state.nodes.iter().filter(|node| node.log.is_empty());
        (2 * (lost.count() as u64) < self.replicas).then_some(())
    }

    fn deliver(&self, state: &mut State, request: usize, to: ReplicaId) -> Option<()> {
        let request = state.sent[request].clone();
        let node = state.node(to);
        let (theirs, own) = (position(&request.log), position(&node.log));
        let accepted = self.number(to) != request.ballot.candidate
            && node.is_running()
            && request.under == node.boots()
            && request.ballot >= node.ballot
            && (request.is_append || theirs >= own);
        if !accepted {
            return None;
        }
        (node.ballot, node.role) = (request.ballot, Role::Follower);
        // Like Raft, a follower takes an entry with a ballot that it already has to be the same.
        if request.is_append && theirs != own {
            node.log = request.log;
        }
        let is_sender = |it: &&mut Node| (it.ballot, it.boot) == (request.ballot, request.boot);
        for sender in state.nodes.iter_mut().filter(is_sender) {
            match (&mut sender.role, request.is_append) {
                (Role::Candidate(counted), false) | (Role::Leader(counted), true) => {
                    counted.insert(self.number(to));
                }
                _ => {}
            }
        }
        Some(())
    }

    fn meet(&self, state: &mut State, first: ReplicaId, second: ReplicaId) -> Option<()> {
        let is_up = |state: &mut State, id| state.node(id).role != Role::Stopped;
        (is_up(state, first) && is_up(state, second)).then_some(())?;
        for (id, other) in [(first, second), (second, first)] {
            let theirs = state.node(other).life.boots().clone();
            let node = state.node(id);
            match (node.life.learn(&theirs), &node.role) {
                (Err(_), _) => {
                    node.role = Role::Stopped;
                    return Some(());
                }
                (Ok(true), Role::Starting(_)) => self.start_round(id, node),
                (Ok(true), Role::Candidate(_) | Role::Leader(_)) => _ = self.send(state, id),
                _ => {}
            }
        }
        if self.keeps_memory && matches!(state.node(first).role, Role::Starting(_)) {
            let node = state.node(second);
            node.starts.note_answer(&node.life);
        }
        let mut answer = self.answer(state.node(second));
        answer.running |= self.flaw == Flaw::StartingReplicasVouch;
        answer.may_forget = self.stuck.contains(&second);
        let boots = state.node(second).boots();
        if let Role::Starting(round) = &mut state.node(first).role
            && !round.has_heard(self.number(second))
        {
            round.record(self.number(second), boots, answer);
        }
        Some(())
    }

    fn decide(&self, state: &mut State, id: ReplicaId) -> Option<()> {
        let node = state.node(id).clone();
        let carried =
            |counted: BTreeSet<_>| is_majority(&self.voters(), |id| counted.contains(&id));
        match node.role {
            Role::Starting(round) => {
                let choice = round.safe_choice()?;
                let is_source = |&it: &ReplicaId| {
                    self.number(it) == choice.source
                        && state.nodes[it as usize - 1].boots() == round.boots()
                };
                let source = self.machines().find(is_source)?;
                let source = state.node(source).clone();
                (position(&source.log) >= Some(choice.last)).then_some(())?;
                let node = state.node(id);
                (node.log, node.role) = (source.log, Role::Follower);
                node.ballot = choice.ballot.max(source.ballot);
                node.life.is_settled = true;
                if self.keeps_memory {
                    node.starts.settle(&node.life, &round);
                }
            }
            Role::Candidate(votes) => {
                carried(votes).then_some(())?;
                let node = state.node(id);
                node.log.push((node.ballot, node.boot));
                node.role = Role::Leader([self.number(id)].into());
                self.send(state, id);
            }
            Role::Leader(acknowledged) => {
                carried(acknowledged).then_some(())?;
                if node.log.starts_with(&state.committed) {
                    state.committed = node.log;
                } else if !state.committed.starts_with(&node.log) {
                    state.lost_an_entry = true;
                }
            }
            Role::Follower | Role::Stopped => return None,
        }
        Some(())
    }

    /// Whether the replica before `id` is like it in every way, so that trying one covers both.
    fn mirrors_previous(&self, state: &State, id: ReplicaId) -> bool {
        let is_active = |it: &ReplicaId| {
            let mut active = self.candidates.iter().chain(self.restarts);
            active.any(|&active| self.number(active) == self.number(*it))
        };
        let plain = |id| id > 0 && !is_active(&id);
        let looks = |id: ReplicaId| {
            let node = &state.nodes[id as usize - 1];
            (
                node.boots(),
                &node.campaign,
                node.ballot,
                &node.log,
                &node.role,
            )
        };
        let alike = |node: &Node| match &node.role {
            Role::Candidate(set) | Role::Leader(set) => {
                set.contains(&id) == set.contains(&(id - 1))
            }
            Role::Starting(round) => !round.has_heard(id) && !round.has_heard(id - 1),
            Role::Follower | Role::Stopped => true,
        };
        plain(id) && plain(id - 1) && looks(id) == looks(id - 1) && state.nodes.iter().all(alike)
    }

    fn loses_data(self) -> bool {
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
        let checker = self.checker().threads(threads);
        let checked = checker
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_dfs()
            .join();
        println!("{} states", checked.unique_state_count());
        let lost = checked
            .discovery(SAFE)
            .inspect(|path| println!("{path}"))
            .is_some();
        assert!(lost || checked.discovery(USEFUL).is_some());
        lost
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let founder = |id| Life::begin(self.number(id), 1, &[]);
        let node = |id| {
            let mut life = founder(id);
            (1..=self.replicas).for_each(|other| _ = life.learn(founder(other).boots()));
            life.is_settled = true;
            let is_twin = id > self.replicas;
            let mut starts = Starts::default();
            if self.keeps_memory && !is_twin {
                starts.settle(
                    &life,
                    &Round::new(id, Fingerprint::default(), Answer::default()),
                );
            }
            Node {
                starts,
                boot: 1,
                life,
                campaign: Campaign::default(),
                ballot: Ballot::default(),
                log: vec![Default::default()],
                role: if is_twin {
                    Role::Stopped
                } else {
                    Role::Follower
                },
            }
        };
        vec![State {
            committed: vec![Default::default()],
            nodes: self.machines().map(node).collect(),
            sent: Vec::new(),
            elections: 0,
            restarts: 0,
            lost_an_entry: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Stand);
        actions.extend([false, true].map(|wiped| Action::Restart { wiped }));
        let active = |id| self.candidates.contains(&id) || self.restarts.contains(&id);
        for to in self
            .machines()
            .filter(|&id| !self.mirrors_previous(state, id))
        {
            actions.push(Action::Decide(to));
            actions.extend((0..state.sent.len()).map(|request| Action::Deliver { request, to }));
            let is_caller = |&from: &_| self.number(from) != self.number(to) && active(from);
            let callers = self.machines().filter(is_caller);
            actions.extend(callers.map(|from| Action::Meet(from, to)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Stand => self.stand(&mut next),
            Action::Restart { wiped } => self.restart(&mut next, wiped),
            Action::Deliver { request, to } => self.deliver(&mut next, request, to),
            Action::Meet(first, second) => self.meet(&mut next, first, second),
            Action::Decide(id) => self.decide(&mut next, id),
        }?;
        (next != *state).then_some(next)
    }

    /// Twins that start together can take the number from each other for ever.
    fn within_boundary(&self, state: &State) -> bool {
        let draws = |node: &Node| node.life.boots().of(self.replicas).count();
        !self.has_twin() || state.nodes.iter().all(|node| draws(node) <= 5)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |cluster: &Self, state: &State| {
                // Such a majority could elect a leader that lacks the entry.
                let votes_without_it = |id: ReplicaId| {
                    let own = cluster.machines().filter(|&it| cluster.number(it) == id);
                    let own = own.map(|it| &state.nodes[it as usize - 1]);
                    let mut up = own.filter(|it| it.role != Role::Stopped).peekable();
                    up.peek().is_some()
                        && up.all(|it| it.is_running() && !it.log.starts_with(&state.committed))
                };
                !state.lost_an_entry && !is_majority(&cluster.voters(), votes_without_it)
            }),
            Property::sometimes(USEFUL, |_, state: &State| {
                let rejoined = |node: &Node| node.boot > 1 && node.is_running();
                state.committed.len() > 1 && state.nodes.iter().any(rejoined)
            }),
        ]
    }
}

fn cluster(
    replicas: u64,
    candidates: &'static [ReplicaId],
    restarts: &'static [ReplicaId],
) -> Cluster {
    Cluster {
        replicas,
        candidates,
        restarts,
        flaw: Flaw::None,
        stride: 1,
        twin_starts_empty: false,
        stuck: &[],
        always_recalls: false,
        keeps_memory: false,
    }
}

#[test]
fn three_replicas_lose_nothing_though_all_restart() {
    assert!(!cluster(3, &[1, 2], &[1, 3, 2]).loses_data());
}

#[test]
fn three_replicas_lose_nothing_by_recalling_each_others_boots() {
    let plain = cluster(3, &[1], &[1, 3, 2]);
    assert!(
        !Cluster {
            always_recalls: true,
            ..plain
        }
        .loses_data()
    );
}

#[test]
fn a_wiped_leader_never_reuses_its_ballot() {
    assert!(!cluster(3, &[1, 1, 2], &[1]).loses_data());
}

#[test]
fn five_replicas_lose_nothing_when_a_voter_is_wiped() {
    assert!(!cluster(5, &[1, 2], &[3]).loses_data());
}

/// A starting replica's own log may then be passed over as a stray.
#[test]
fn nothing_is_lost_if_each_election_begins_an_era() {
    let stride = 1 << super::ERA_BITS;
    for plain in [cluster(3, &[1, 2], &[2, 1]), cluster(5, &[1, 2], &[2])] {
        assert!(!Cluster { stride, ..plain }.loses_data());
    }
}

#[test]
fn a_twin_never_counts_beside_the_process_that_it_replaces() {
    let twins = cluster(3, &[1, 2], &[4]);
    assert!(!twins.loses_data());
    let flaw = Flaw::BootsHaveNoNumber;
    assert!(Cluster { flaw, ..twins }.loses_data());
}

#[test]
fn twins_lose_nothing_though_they_start_together() {
    assert!(!cluster(3, &[1, 2], &[4, 3]).loses_data());
}

#[test]
fn twins_lose_nothing_though_both_stand() {
    assert!(!cluster(3, &[3, 4, 1], &[4]).loses_data());
}

#[test]
fn twins_lose_nothing_though_the_first_is_forgotten() {
    assert!(!cluster(3, &[4, 3], &[1, 2, 4]).loses_data());
}

#[test]
fn twins_lose_nothing_though_all_the_others_restart() {
    let twins = Cluster {
        twin_starts_empty: true,
        ..cluster(3, &[1], &[4, 1, 2])
    };
    assert!(!twins.loses_data());
    let flaw = Flaw::ForgetsOthers;
    assert!(Cluster { flaw, ..twins }.loses_data());
}

#[test]
fn a_twin_on_a_copied_disk_loses_nothing_though_the_others_disks_are_stuck() {
    for stuck in [&[1][..], &[2], &[1, 2]] {
        let twins = cluster(3, &[1], &[4, 1, 2]);
        assert!(!Cluster { stuck, ..twins }.loses_data(), "{stuck:?}");
    }
}

#[test]
fn five_replicas_lose_nothing_when_two_are_wiped() {
    assert!(!cluster(5, &[1], &[3, 4]).loses_data());
    assert!(!cluster(5, &[1], &[3, 1]).loses_data());
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for flaw in [
        Flaw::NoBoots,
        Flaw::BallotSurvivesBoots,
        Flaw::StartingReplicasVouch,
    ] {
        assert!(
            Cluster {
                flaw,
                ..cluster(5, &[1, 2], &[3])
            }
            .loses_data()
        );
    }
}

fn remembering(restarts: &'static [ReplicaId]) -> Cluster {
    Cluster {
        keeps_memory: true,
        always_recalls: true,
        twin_starts_empty: true,
        ..cluster(3, &[1], restarts)
    }
}

#[test]
fn machines_that_remember_lose_nothing_when_the_leader_restarts() {
    assert!(!remembering(&[1]).loses_data());
}

#[test]
fn machines_that_remember_lose_nothing_when_two_restart() {
    assert!(!remembering(&[1, 2]).loses_data());
}

#[test]
fn machines_that_remember_lose_nothing_when_a_twin_starts() {
    assert!(!remembering(&[4]).loses_data());
}

#[test]
fn machines_that_remember_lose_nothing_when_a_replaced_one_returns() {
    assert!(!remembering(&[4, 3]).loses_data());
}
