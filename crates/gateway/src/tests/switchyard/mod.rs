//! One true switchyard, two gateways and two copies of an area, under seeded faults.
//!
//! Machine n has gateway n and copy n. Beside them runs a plain account of what each has been told, which
//! says what the active copy may go by, and when it may or must hold.

mod copy;
mod world;

use jiff::{SignedDuration, Timestamp};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use world::World;

const BREAKERS: usize = 3;
const LAPSE: SignedDuration = SignedDuration::from_mins(30);

/// When a breaker's state was said, and whether it was closed.
type Word = Option<(Timestamp, bool)>;
/// The latest of each breaker.
type Words = [Word; BREAKERS];

fn learn(own: &mut Words, other: Words) {
    *own = std::array::from_fn(|it| own[it].max(other[it]));
}

impl World {
    fn disturb(&mut self, random: &mut ChaCha8Rng) -> String {
        let (machine, breaker) = (random.random_range(0..2), random.random_range(0..BREAKERS));
        let kind = random.random_range(0..30);
        match kind {
            0..5 => self.switch(breaker),
            // As when a fault takes the breaker's RTU with it.
            5..8 => self.trip(breaker),
            8..10 => self.set_valid(breaker, !self.is_valid[breaker]),
            10..13 => self.send_list(machine, breaker),
            13..15 => self.toggle_source(machine),
            15..18 => self.toggle_gateway(machine),
            18..21 => self.toggle_copy(machine),
            21 => self.wipe(machine),
            22..24 => self.machines[machine].is_cut_off ^= true,
            24 => self.is_pair_cut ^= true,
            25..27 => self.restart(machine),
            27 => (0..BREAKERS).for_each(|it| self.set_valid(it, true)),
            _ => self.mend(),
        }
        format!(
            "{}: {kind} at machine {machine} or breaker {breaker}",
            self.time()
        )
    }

    /// Whether the active copy has outputs, if there is one. It fails if they are wrong, or needlessly missing.
    fn check(&mut self) -> Result<Option<bool>, String> {
        let (active, time) = (self.active, self.time());
        let own = &self.machines[active];
        let Some(process) = own.process.as_ref().filter(|_| !own.is_cut_off) else {
            return Ok(None);
        };
        let (mut said, rows, vouched) = (own.told, self.rows_at(active), self.vouched_at(active));
        learn(&mut said, self.noted);
        let is_old = |it: usize| !vouched[it] && said[it].is_some_and(|own| time > own.0 + LAPSE);
        let network = match process.state.noted_move().map(|_| process.network()) {
            None => return Ok(None),
            Some(Ok(network)) => network,
            Some(Err(cause)) => {
                let differs = |it: usize| said[it].zip(rows[it]).is_some_and(|it| it.0.1 != it.1.1);
                let is_in_doubt = |it: usize| {
                    let is_lapsed = own.told[it].is_some_and(|it| time > it.0 + LAPSE);
                    !vouched[it] && (own.has_missed || differs(it) || is_lapsed)
                };
                return match (0..BREAKERS).any(is_in_doubt) {
                    true => Ok(Some(false)),
                    false => Err(format!("it holds needlessly: {cause}")),
                };
            }
        };
        for it in 0..BREAKERS {
            let answer = self.answered_at.zip(rows[it]).map(|(at, row)| (at, row.1));
            if !vouched[it]
                && answer > own.told[it]
                && answer.is_some_and(|own| own.1 == network[it])
            {
                continue;
            }
            let last = if vouched[it] {
                said[it]
            } else {
                said[it].max(rows[it])
            };
            if network[it] != last.is_none_or(|it| it.1) {
                return Err(format!(
                    "it has {network:?}, for points {said:?} and rows {rows:?}"
                ));
            }
            if is_old(it) && rows[it] < said[it] {
                return Err(format!("breaker {it} has lapsed: {said:?}"));
            }
        }
        self.machines[active].has_missed = false;
        Ok(Some(true))
    }
}

#[test]
fn outputs_rest_on_each_latest_good_state_and_the_area_holds_only_when_it_must() {
    let mut counts = [0; 2];
    for seed in 0..40 {
        let (mut world, mut random) = (World::new(), ChaCha8Rng::seed_from_u64(seed));
        let mut story = Vec::new();
        for _ in 0..40 {
            for _ in 0..random.random_range(1..5) {
                story.push(world.disturb(&mut random));
                world.run(random.random_range(1..12), 1);
            }
            // By then a takeover has ended, and a silent gateway's word has run out.
            world.run(50, 1);
            if random.random_bool(0.1) {
                world.run(190, 10);
            }
            match world.check() {
                Ok(has_outputs) => has_outputs
                    .iter()
                    .for_each(|it| counts[usize::from(*it)] += 1),
                Err(cause) => panic!("seed {seed} at {}: {cause}\n{story:#?}", world.time()),
            }
        }
    }
    assert!(counts[0] > 200 && counts[1] > 400, "{counts:?}");
}
