//! Explores every order of claims, changes of standby, removals and faults on three machines, with one document.
//!
//! The document holds readings, so no note protects it. A copy that is cut off or paused takes its steps late
//! or never, and the registry may take any copy for silent. Time is left out: the model of two copies covers
//! the outputs, and none of its rules counts the copies.

use stateright::{Checker, Model, Property};

const MACHINES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A claimant reads the note again once its claim has been taken.
    ReadAfterClaim,
    /// A machine is named only once it has the documents.
    FillFirst,
    /// Only the named standby's word counts for a 200.
    OnlyNamedConfirms,
    /// It gives that only to the copy that named it.
    OnlyForItsActive,
    /// A copy leaves only if the named ones have what it holds.
    NamedHaveAll,
    /// No copy lets one leave that it is bringing in.
    NotWhileJoining,
    /// The named active machine lets none leave unless it is active.
    OnlyWhileActive,
    /// A copy stays if it is given anything while it asks to leave.
    NewsHoldsBack,
}

/// Its number, its active machine and its standby.
type Homes = (u8, usize, usize);

fn names(homes: Homes, machine: usize) -> bool {
    machine == homes.1 || machine == homes.2
}

fn partner(homes: Homes, machine: usize) -> usize {
    if machine == homes.1 { homes.2 } else { homes.1 }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Waiting,
    /// Its claim is on its way, to follow that incarnation.
    Claiming(u8),
    /// The registry has taken it, and it has yet to read the note.
    Claimed(u8),
    /// With what it proposes, and the machine that it is filling and whether that is done.
    Active(u8, Homes, Option<(usize, bool)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Copy {
    has_document: bool,
    homes: Homes,
    role: Role,
    /// How many of the named copies have let it leave.
    leave: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    copies: [Option<Copy>; MACHINES],
    incarnation: u8,
    homes: Homes,
    /// A note that is on its way to the registry. It outlasts its sender.
    note: Option<(u8, Homes)>,
    /// Whether the document has had 202, and whether 200.
    is_sent: bool,
    is_confirmed: bool,
    backup: Option<(usize, Copy)>,
    has_lost_disk: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Deliver,
    Hear,
    AskToClaim,
    Claim,
    TakeOver,
    SendNote,
    TakeNote,
    Invite(usize),
    Ship,
    Name,
    GiveUp,
    Share,
    Confirm,
    AskToLeave,
    Leave,
    Restart,
    BackUp,
    RollBack,
    Wipe,
}

struct Pool {
    /// The rule that is left out.
    without: Option<Rule>,
    most_incarnations: u8,
    most_changes: u8,
    loses_disk: bool,
}

impl Copy {
    fn fresh(homes: Homes) -> Self {
        Self {
            has_document: false,
            homes,
            role: Role::Waiting,
            leave: 0,
        }
    }

    fn partner(&self, machine: usize) -> usize {
        match self.role {
            Role::Active(_, _, Some((joining, _))) => joining,
            Role::Active(_, proposed, None) => partner(proposed, machine),
            _ => partner(self.homes, machine),
        }
    }

    fn hear(&mut self, homes: Homes) {
        if homes > self.homes {
            (self.homes, self.leave) = (homes, 0);
        }
    }
}

impl Pool {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn give(&self, copy: &mut Copy, has_document: bool, is_update: bool) {
        if (is_update || has_document && !copy.has_document) && self.has(Rule::NewsHoldsBack) {
            copy.leave = 0;
        }
        copy.has_document |= has_document;
    }

    fn relieves(&self, (machine, own): (usize, Copy), (leaver, theirs): (usize, Copy)) -> bool {
        let is_sure = match own.role {
            Role::Active(_, proposed, joining) => {
                let is_joining = joining.is_some_and(|it| it.0 == leaver) || proposed != own.homes;
                machine == own.homes.1 && !(is_joining && self.has(Rule::NotWhileJoining))
            }
            _ => machine == own.homes.2 || !self.has(Rule::OnlyWhileActive),
        };
        let is_asked = self.has(Rule::NamedHaveAll);
        is_sure
            && own.homes == theirs.homes
            && (own.has_document || !theirs.has_document || !is_asked)
    }

    fn step(&self, state: &mut State, machine: usize, step: Step) -> Option<()> {
        let mut own = state.copies[machine]?;
        let (other, is_named) = (own.partner(machine), names(own.homes, machine));
        match (step, own.role) {
            (Step::Deliver, _) if !state.is_sent => {
                state.is_sent = true;
                self.give(&mut own, true, false);
            }
            (Step::Hear, _) => own.hear(state.homes),
            (Step::AskToClaim, Role::Waiting)
                if is_named && state.incarnation < self.most_incarnations =>
            {
                own.role = Role::Claiming(state.incarnation);
            }
            (Step::Claim, Role::Claiming(previous)) if previous == state.incarnation => {
                state.incarnation += 1;
                own.role = Role::Claimed(state.incarnation);
            }
            (Step::TakeOver, Role::Claimed(incarnation)) => {
                if self.has(Rule::ReadAfterClaim) {
                    own.hear(state.homes);
                }
                let proposed = (own.homes.0 + 1, machine, partner(own.homes, machine));
                own.role = match names(own.homes, machine) {
                    true => Role::Active(incarnation, proposed, None),
                    false => Role::Waiting,
                };
            }
            (Step::SendNote, Role::Active(incarnation, proposed, _)) if proposed > own.homes => {
                state.note = Some((incarnation, proposed));
            }
            (Step::Invite(new), Role::Active(incarnation, proposed, None))
                if proposed == own.homes
                    && !names(proposed, new)
                    && proposed.0 < self.most_changes =>
            {
                state.copies[new].get_or_insert(Copy::fresh(own.homes));
                own.role = Role::Active(incarnation, proposed, Some((new, false)));
            }
            (Step::Ship, Role::Active(incarnation, proposed, joining)) => {
                let theirs = state.copies[other].as_mut()?;
                theirs.hear(own.homes);
                (!matches!(theirs.role, Role::Active(..))).then_some(())?;
                self.give(
                    theirs,
                    own.has_document && (joining.is_none() || self.has(Rule::FillFirst)),
                    true,
                );
                own.role = Role::Active(incarnation, proposed, joining.map(|it| (it.0, true)));
            }
            (Step::Name, Role::Active(incarnation, proposed, Some((new, true)))) => {
                own.role = Role::Active(incarnation, (proposed.0 + 1, machine, new), None);
            }
            (Step::GiveUp, Role::Active(incarnation, proposed, Some(_))) => {
                own.role = Role::Active(incarnation, proposed, None);
            }
            (Step::Share, _) => {
                let theirs = state.copies[other].as_mut()?;
                theirs.hear(own.homes);
                let is_filling = matches!(own.role, Role::Active(_, _, Some(_)));
                self.give(
                    theirs,
                    own.has_document && (!is_filling || self.has(Rule::FillFirst)),
                    false,
                );
            }
            (Step::Confirm, Role::Active(..)) if own.has_document && !state.is_confirmed => {
                let theirs = state.copies[other].as_mut()?;
                theirs.hear(own.homes);
                let is_callers = theirs.homes.1 == machine || !self.has(Rule::OnlyForItsActive);
                let is_standby =
                    names(theirs.homes, other) && theirs.partner(other) == machine && is_callers;
                let is_waiting = !matches!(theirs.role, Role::Active(..));
                (theirs.has_document
                    && is_waiting
                    && (is_standby || !self.has(Rule::OnlyNamedConfirms)))
                .then_some(())?;
                state.is_confirmed = true;
            }
            (Step::AskToLeave, Role::Waiting | Role::Claiming(_)) if !is_named && own.leave < 2 => {
                let asked = [own.homes.1, own.homes.2][usize::from(own.leave)];
                let theirs = state.copies[asked].as_mut()?;
                theirs.hear(own.homes);
                self.relieves((asked, *theirs), (machine, own))
                    .then_some(())?;
                own.leave += 1;
            }
            (Step::Leave, Role::Waiting | Role::Claiming(_)) if own.leave == 2 => {
                state.copies[machine] = None;
                return Some(());
            }
            // Or it hears that it has been displaced.
            (Step::Restart, _) => (own.role, own.leave) = (Role::Waiting, 0),
            (Step::BackUp, _)
                if self.loses_disk && state.backup.is_none() && !state.has_lost_disk =>
            {
                let copy = Copy {
                    has_document: own.has_document,
                    ..Copy::fresh(own.homes)
                };
                state.backup = Some((machine, copy));
            }
            (Step::RollBack, _) => {
                own = state.backup.take().filter(|it| it.0 == machine)?.1;
                state.has_lost_disk = true;
            }
            (Step::Wipe, _)
                if self.loses_disk && state.backup.is_none() && !state.has_lost_disk =>
            {
                (own, state.has_lost_disk) = (Copy::fresh(state.homes), true);
            }
            _ => return None,
        }
        state.copies[machine] = Some(own);
        Some(())
    }
}

impl Model for Pool {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let (homes, standby) = ((0, 0, 1), Copy::fresh((0, 0, 1)));
        let role = Role::Active(1, homes, None);
        vec![State {
            copies: [Some(Copy { role, ..standby }), Some(standby), None],
            incarnation: 1,
            homes,
            note: None,
            is_sent: false,
            is_confirmed: false,
            backup: None,
            has_lost_disk: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Step::*;
        let steps = [
            Deliver, Hear, AskToClaim, Claim, TakeOver, SendNote, Ship, Name, GiveUp, Share,
            Confirm, AskToLeave, Leave, Restart, BackUp, RollBack, Wipe,
        ];
        for step in steps.into_iter().chain((0..MACHINES).map(Invite)) {
            actions.extend((0..MACHINES).map(|it| (it, step)));
        }
        actions.push((0, TakeNote));
    }

    fn next_state(&self, before: &State, (machine, step): Self::Action) -> Option<State> {
        let mut state = before.clone();
        if step != Step::TakeNote {
            self.step(&mut state, machine, step)?;
        } else if let (incarnation, homes) = state.note.take()?
            && incarnation == state.incarnation
        {
            state.homes = homes.max(state.homes);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_safe = |_: &Self, state: &State| {
            let copies = || state.copies.iter().flatten();
            let disks =
                copies().filter(|it| it.has_document).count() + usize::from(state.has_lost_disk);
            let is_active =
                |it: &&Copy| matches!(it.role, Role::Active(own, ..) if own == state.incarnation);
            let successor_has_it =
                !state.is_confirmed || copies().filter(is_active).all(|it| it.has_document);
            let has_both = [state.homes.1, state.homes.2]
                .iter()
                .all(|it| state.copies[*it].is_some());
            disks >= usize::from(state.is_sent) + usize::from(state.is_confirmed)
                && (state.has_lost_disk || successor_has_it && has_both)
        };
        let has_moved = |_: &Self, state: &State| {
            state.is_confirmed && state.copies[0].is_none() && names(state.homes, 2)
        };
        vec![
            Property::always("it is safe", is_safe),
            Property::sometimes("the area leaves its first machine", has_moved),
        ]
    }
}

fn check(most_incarnations: u8, most_changes: u8, loses_disk: bool) {
    let pool = Pool {
        without: None,
        most_incarnations,
        most_changes,
        loses_disk,
    };
    let checker = pool.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn no_move_loses_a_document_or_a_named_copy() {
    check(3, 2, false);
    check(2, 2, true);
}

#[test]
#[ignore = "16 million states take two minutes"]
fn nor_do_more_moves_or_more_claims() {
    check(3, 4, false);
    check(3, 2, true);
}

#[test]
fn each_rule_of_a_move_is_needed() {
    use Rule::*;
    for rule in [
        ReadAfterClaim,
        FillFirst,
        OnlyNamedConfirms,
        OnlyForItsActive,
        NamedHaveAll,
        NotWhileJoining,
        OnlyWhileActive,
        NewsHoldsBack,
    ] {
        let pool = Pool {
            without: Some(rule),
            most_incarnations: 3,
            most_changes: 4,
            loses_disk: false,
        };
        let checker = pool.checker().spawn_bfs().join();
        assert!(checker.discovery("it is safe").is_some(), "{rule:?}");
    }
}
