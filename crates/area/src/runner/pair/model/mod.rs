//! Explores every order of claims, writes, shipments and faults of two copies, with a plant that follows them.
//!
//! A copy that is cut off or paused is one that takes some steps late or never. The model has the rules of
//! `journal/standby.md`, and none of the code: the simulation runs that.

mod inputs;
mod moves;

use stateright::{Checker, Model, Property};

/// Three take ten million states, and over a minute.
const TICKS: usize = 2;
const INCARNATIONS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// The plant never goes back to a lower incarnation.
    PlantRemembers,
    /// A copy vouches for no time before its files name it.
    GapUntilNamed,
    /// If another incarnation has run, all the time since the registry's last word is a gap.
    DoubtUnconfirmed,
    /// Only the machine that made a record resumes from it without the registry.
    MirrorNeverResumes,
    /// Nor does any other leave the name on files that it changes.
    CloneDisowns,
    /// A record from another boot counts as another machine's.
    BootTellsImage,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    writer: u8,
    is_own: bool,
    /// By tick: the outputs that it says the plant followed. `None` is a gap.
    booked: [Option<u8>; TICKS],
    /// The tick at which the registry last had the writer as active.
    confirmed: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Copy {
    record: Record,
    /// The incarnation that its files name, and the outputs in them. Each copy has outputs of its own.
    files: (u8, u8),
    /// Whether it runs the area, as far as it knows.
    is_running: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    copies: [Copy; 2],
    backup: Option<(usize, Copy)>,
    incarnation: u8,
    /// The highest that the plant has seen, and what it followed in each tick. 0 is a hold.
    highest: u8,
    followed: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    Claim,
    Resume,
    Write,
    AskRegistry,
    Ship,
    Kill,
    Wipe,
    BackUp,
    RollBack,
    /// Restores the other machine's backup, as an image of its whole disk.
    Clone,
}

/// With every rule but this.
struct Copies(Option<Rule>);

impl Model for Copies {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Step::*;
        for step in [
            Claim,
            Resume,
            Write,
            AskRegistry,
            Ship,
            Kill,
            Wipe,
            BackUp,
            RollBack,
            Clone,
        ] {
            actions.extend([(0, step), (1, step)]);
        }
        actions.push((0, Tick));
    }

    fn next_state(&self, before: &State, (place, step): Self::Action) -> Option<State> {
        let (mut state, has) = (before.clone(), |rule| self.0 != Some(rule));
        let (now, copy) = (before.followed.len(), &mut state.copies[place]);
        match step {
            Step::Tick if now < TICKS => {
                let (named, outputs) = before.copies.iter().map(|it| it.files).max()?;
                state.highest = named.max(before.highest * u8::from(has(Rule::PlantRemembers)));
                state
                    .followed
                    .push(if named == state.highest { outputs } else { 0 });
                for Copy { record, files, .. } in state.copies.iter_mut().filter(|it| it.is_running)
                {
                    let is_sure = files.0 == record.writer || !has(Rule::GapUntilNamed);
                    record.booked[now] = is_sure.then_some(files.1);
                }
            }
            // The registry may take any copy for silent.
            Step::Claim if !copy.is_running && before.incarnation < INCARNATIONS => {
                let record = &mut copy.record;
                if record.writer < before.incarnation && has(Rule::DoubtUnconfirmed) {
                    record.booked[record.confirmed..].fill(None);
                }
                state.incarnation += 1;
                (record.writer, record.is_own, record.confirmed) = (state.incarnation, true, now);
                copy.is_running = true;
            }
            Step::Resume if copy.record.writer > 0 => {
                copy.is_running |= copy.record.is_own || !has(Rule::MirrorNeverResumes);
            }
            Step::Write if copy.is_running => {
                copy.files = (copy.record.writer, 2 * copy.record.writer + place as u8);
            }
            Step::Write if !copy.record.is_own && !has(Rule::CloneDisowns) => copy.files.1 = 0,
            Step::Write => copy.files = (0, 0),
            Step::AskRegistry if copy.is_running => {
                match copy.record.writer == before.incarnation {
                    true => copy.record.confirmed = now,
                    false => (copy.is_running, copy.record.is_own) = (false, false),
                }
            }
            Step::Ship if !copy.is_running && before.copies[1 - place].is_running => {
                copy.record = before.copies[1 - place].record.clone();
                copy.record.is_own = false;
            }
            Step::Kill => copy.is_running = false,
            Step::Wipe => *copy = Copy::default(),
            Step::BackUp if before.backup.is_none() => {
                state.backup = Some((
                    place,
                    Copy {
                        is_running: false,
                        ..copy.clone()
                    },
                ));
            }
            Step::RollBack => *copy = before.backup.clone().filter(|it| it.0 == place)?.1,
            Step::Clone => {
                *copy = before.backup.clone().filter(|it| it.0 != place)?.1;
                copy.record.is_own &= !has(Rule::BootTellsImage);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("it is safe", |_, state: &State| {
            let [a, b] = state.copies.each_ref().map(|it| it.files);
            // Outputs differ by their writer, so equal ones are a clone's that it has not touched.
            let has_one_writer = a.0 != b.0 || a.0 == 0 || a == b;
            let followed = state.followed.iter().filter(|it| **it > 0);
            let is_true = |copy: &Copy| {
                let mut ticks = copy.record.booked.iter().zip(&state.followed);
                ticks.all(|(booked, followed)| booked.is_none_or(|it| it == *followed))
            };
            let is_active = |it: &&Copy| it.is_running && it.record.writer == state.incarnation;
            has_one_writer
                && followed.is_sorted()
                && state.copies.iter().filter(is_active).all(is_true)
        })]
    }
}

#[test]
fn the_active_copy_books_only_what_the_plant_followed() {
    let checker = Copies(None).checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        PlantRemembers,
        GapUntilNamed,
        DoubtUnconfirmed,
        MirrorNeverResumes,
        CloneDisowns,
        BootTellsImage,
    ] {
        let checker = Copies(Some(rule)).checker().spawn_bfs().join();
        assert!(checker.discovery("it is safe").is_some(), "{rule:?}");
    }
}
