//! The same for the documents of one file, which are delivered, passed on, noted, lost and restored.
//!
//! Any document may reach either copy at any moment, any number of times. That covers senders, retries
//! and the link. Either copy may claim at any moment, and the one that it displaces may never learn of
//! that. Each run follows the answer to one document. The simulation adds validity and pruning.

use stateright::{Checker, Model, Property};

/// The periods that each revision of a rolling forecast has rows for, as bits. A list has one period.
const ROWS: [u8; 3] = [0b11, 0b11, 0b10];
const PERIODS: usize = 2;
const MOST_FAULTS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A copy does no work on a row that is older than the note's.
    HeedNote,
    NoteBefore200,
    TwoDisksBefore200,
    /// The note has the rows that the newest forecast has dropped.
    NoteDroppedRows,
    NeverLowerNote,
    /// The registry takes a note only from the active copy.
    FenceNote,
    ReadNoteAfterClaim,
}

/// By period, the revision in use. Revision `r` is bit `r - 1` of a disk.
type Note = [u8; PERIODS];

/// A copy that takes itself for the active one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Run {
    note: Note,
    /// Whether the other copy has said that it holds the watched document.
    is_copied: bool,
    /// A note on its way, and whether the sender gets 200 once the registry has it.
    writing: Option<(Note, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    disks: [u8; 2],
    runs: [Option<Run>; 2],
    /// What each had read before it claimed.
    read: [Note; 2],
    note: Note,
    active: usize,
    is_answered: bool,
    faults: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Give(u8),
    /// The disk goes back to these documents. With none, it is lost.
    Restore(u8),
    Read,
    Claim,
    Stop,
    AskOther,
    Write,
    Commit,
    /// Only without [`Rule::NoteBefore200`].
    Answer,
}

struct Documents {
    watched: u8,
    without: Option<Rule>,
}

fn has(disk: u8, revision: u8) -> bool {
    disk >> (revision - 1) & 1 == 1
}

fn has_row(revision: u8, period: usize) -> bool {
    ROWS[usize::from(revision) - 1] >> period & 1 == 1
}

fn in_use(disk: u8) -> Note {
    std::array::from_fn(|period| {
        let held = (1..=ROWS.len() as u8).filter(|it| has(disk, *it) && has_row(*it, period));
        held.max().unwrap_or(0)
    })
}

impl Documents {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_safe(&self, state: &State) -> bool {
        let is_lost = state.faults < 2 && !state.disks.iter().any(|it| has(*it, self.watched));
        let rows = in_use(state.disks[state.active]);
        let is_undone = |run: Run| {
            let mut periods = (0..PERIODS).filter(|it| has_row(self.watched, *it));
            periods.any(|period| {
                let holds = rows[period] < run.note[period] && self.keeps(Rule::HeedNote);
                rows[period] < self.watched && (!holds || state.faults == 0)
            })
        };
        !state.is_answered || !is_lost && !state.runs[state.active].is_some_and(is_undone)
    }

    fn step_as_active(&self, state: &mut State, place: usize, step: Step) -> Option<()> {
        let (disks, run) = (state.disks, state.runs[place].as_mut()?);
        let answers = has(disks[place], self.watched)
            && (run.is_copied || !self.keeps(Rule::TwoDisksBefore200));
        match step {
            Step::Stop => state.runs[place] = None,
            Step::AskOther => run.is_copied |= has(disks[1 - place], self.watched),
            Step::Answer => state.is_answered |= answers && !self.keeps(Rule::NoteBefore200),
            Step::Write if run.writing.is_none() => {
                let mut note = in_use(disks[place]);
                note[0] *= u8::from(self.keeps(Rule::NoteDroppedRows));
                if self.keeps(Rule::NeverLowerNote) {
                    note = std::array::from_fn(|it| note[it].max(run.note[it]));
                }
                run.writing = Some((note, answers));
            }
            Step::Commit if state.active == place || !self.keeps(Rule::FenceNote) => {
                let (note, answers) = run.writing.take()?;
                (run.note, state.note) = (note, note);
                state.is_answered |= answers;
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Documents {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Step::*;
        let steps = [Read, Claim, Stop, AskOther, Write, Commit, Answer].into_iter();
        let steps = steps.chain((1..=ROWS.len() as u8).map(Give));
        let steps = steps.chain((0..1 << ROWS.len()).map(Restore));
        actions.extend(steps.flat_map(|it| [(0, it), (1, it)]));
    }

    fn next_state(&self, before: &State, (place, step): Self::Action) -> Option<State> {
        let (mut state, disk) = (before.clone(), before.disks[place]);
        let reads_early = !self.keeps(Rule::ReadNoteAfterClaim);
        match step {
            Step::Give(revision) => state.disks[place] |= 1 << (revision - 1),
            Step::Restore(older) if older & !disk == 0 && before.faults < MOST_FAULTS => {
                (state.disks[place], state.runs[place]) = (older, None);
                state.faults += 1;
            }
            Step::Read if reads_early => state.read[place] = before.note,
            Step::Claim if before.runs[place].is_none() => {
                state.active = place;
                state.runs[place] = Some(Run {
                    note: [before.note, before.read[place]][usize::from(reads_early)],
                    is_copied: false,
                    writing: None,
                });
            }
            _ => self.step_as_active(&mut state, place, step)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("it is safe", Self::is_safe)]
    }
}

#[test]
fn no_document_that_got_200_is_lost_or_undone_unless_a_rule_is_left_out() {
    use Rule::*;
    let has_breach = |without| {
        (1..=ROWS.len() as u8).any(|watched| {
            let checker = Documents { watched, without }.checker().spawn_bfs().join();
            checker.discovery("it is safe").is_some()
        })
    };
    assert!(!has_breach(None));
    for rule in [
        HeedNote,
        NoteBefore200,
        TwoDisksBefore200,
        NoteDroppedRows,
        NeverLowerNote,
        FenceNote,
        ReadNoteAfterClaim,
    ] {
        assert!(has_breach(Some(rule)), "{rule:?}");
    }
}
