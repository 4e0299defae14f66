//! The same for one input file, which is delivered, removed, lost, shipped and restored.

use stateright::{Checker, Model, Property};

const CHANGES: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A copy does no work on a file that is older than one which the registry has witnessed.
    HeedWitness,
    /// A shipment replaces only what is older.
    LaterStands,
    /// A removal is a change like any other.
    RemovalsAreDated,
    /// A loss is none.
    LossesAreNot,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Held {
    /// The change that left it so, counted from 1, and the date that its copy gives it.
    change: u8,
    date: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    held: [Held; 2],
    backup: Option<Held>,
    active: Option<usize>,
    changes: u8,
    witnessed: Held,
    has_gone_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Deliver,
    /// The last change reaches this copy too.
    Repeat,
    Remove,
    Lose,
    Claim,
    /// The active copy works on what it has, and tells the registry.
    Work,
    Ship,
    BackUp,
    /// On either machine.
    Restore,
}

/// With every rule but this.
struct Inputs(Option<Rule>);

impl Model for Inputs {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Step::*;
        let steps = [
            Deliver, Repeat, Remove, Lose, Claim, Work, Ship, BackUp, Restore,
        ];
        actions.extend(steps.into_iter().flat_map(|it| [(0, it), (1, it)]));
    }

    fn next_state(&self, before: &State, (place, step): Self::Action) -> Option<State> {
        let (mut state, has) = (before.clone(), |rule| self.0 != Some(rule));
        let (own, other) = (before.held[place], before.held[1 - place]);
        let (is_active, next) = (before.active == Some(place), before.changes + 1);
        match step {
            Step::Deliver | Step::Remove | Step::Lose if next <= CHANGES => {
                let (change, date) = match step {
                    Step::Remove if !has(Rule::RemovalsAreDated) => (next, 0),
                    Step::Lose => (0, next * u8::from(!has(Rule::LossesAreNot))),
                    _ => (next, next),
                };
                (state.held[place], state.changes) = (Held { change, date }, next);
            }
            Step::Repeat if other.change == before.changes => state.held[place] = other,
            Step::Claim => state.active = Some(place),
            Step::Work
                if is_active && (own.date >= before.witnessed.date || !has(Rule::HeedWitness)) =>
            {
                state.has_gone_back = own.change < before.witnessed.change;
                state.witnessed = own;
            }
            Step::Ship if is_active && (own.date >= other.date || !has(Rule::LaterStands)) => {
                state.has_gone_back = own.change < other.change;
                state.held[1 - place] = own;
            }
            Step::BackUp => state.backup = Some(own),
            Step::Restore => {
                state.held[place] = before.backup?;
                state.active.take_if(|_| is_active);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("it is safe", |_, it: &State| {
            !it.has_gone_back
        })]
    }
}

#[test]
fn no_input_gives_way_to_an_older_one_unless_a_rule_is_left_out() {
    use Rule::*;
    let check = |rule| Inputs(rule).checker().spawn_bfs().join();
    check(None).assert_properties();
    for rule in [HeedWitness, LaterStands, RemovalsAreDated, LossesAreNot] {
        assert!(
            check(Some(rule)).discovery("it is safe").is_some(),
            "{rule:?}"
        );
    }
}
