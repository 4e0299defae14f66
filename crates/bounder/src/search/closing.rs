//! Closes the core's loops. Safety doesn't depend on anything here.
//!
//! Most steps of the core's sweep serve single lines' currents. So it finds only the chords', and the tree carries those on.

use std::iter::zip;

use certificate::exact::times;
use grid::cache::behind;
use grid::lanes::{C32, C32s, Simd};

use crate::network::Lines;

#[derive(Clone, Debug)]
pub struct Core {
    /// For each loop.
    pub drops: Vec<C32s>,
    slots: Vec<C32s>,
}

impl Core {
    pub fn new(lines: &Lines) -> Self {
        Self {
            drops: vec![C32s::ZERO; lines.loops.len()],
            slots: vec![C32s::ZERO; lines.core.slots],
        }
    }

    /// Tells `add` each line of the core, with the current in it that cancels [`Self::drops`] round the loops.
    #[inline(always)]
    pub fn close<S: Simd>(&mut self, simd: S, lines: &Lines, mut add: impl FnMut(usize, C32<S>)) {
        let slots = &mut self.slots[..];
        slots[..lines.core_buses].fill(C32s::ZERO);
        for (line, drop) in zip(&lines.lines, &mut self.drops) {
            let current = times(drop.load(simd), line.impedance.inv());
            slots[line.child].accumulate(current);
            slots[line.parent].accumulate(times(current, -line.ratio));
            drop.store(current);
        }
        lines.to_chords.solve(simd, slots);

        // From here on, each bus's slot has what it has been sent.
        let (sent, chords) = slots.split_at_mut(lines.core.first_terminal);
        sent.fill(C32s::ZERO);
        for (index, (line, (own, found))) in
            zip(&lines.lines, zip(&self.drops, &*chords)).enumerate()
        {
            let current = found.load(simd) - own.load(simd);
            sent[line.child].accumulate(-current);
            sent[line.parent].accumulate(times(current, line.ratio));
            add(index, current);
        }
        for index in (self.drops.len()..lines.core_lines).rev() {
            let line = behind(&lines.lines[index]);
            let current = sent[line.child].load(simd);
            sent[line.parent].accumulate(times(current, line.ratio));
            add(index, current);
        }
    }
}

#[test]
fn the_currents_cancel_the_drop_round_every_loop() {
    use grid::lanes::dispatch;
    use num_complex::Complex32;

    let mut loops = 0;
    for seed in 0..60 {
        let day = grid::testing::random_day(seed, 1);
        let lines = &*crate::Bounder::new(&day).unwrap().lines;
        let drop = |chord: usize| Complex32::cis(chord as f32);
        let (mut core, mut currents) = (Core::new(lines), vec![Complex32::ZERO; lines.core_lines]);
        // The second time, it starts from what the first left.
        for _ in 0..2 {
            core.drops = (0..lines.loops.len())
                .map(|it| C32s::splat(drop(it)))
                .collect();
            dispatch!(simd => core.close(simd, lines, |line, own| currents[line] = C32s::from(own).lane(0)));
        }
        let across = |index: usize| lines.lines[index].impedance * currents[index];
        let mut voltages = vec![Complex32::ZERO; lines.core_buses];
        for index in lines.loops.len()..lines.core_lines {
            let line = &lines.lines[index];
            voltages[line.child] = voltages[line.parent] + across(index);
        }
        for (index, line) in lines.trunk().chords.iter().enumerate() {
            let left = drop(index) + voltages[line.parent] + across(index) - voltages[line.child];
            assert!(left.norm() < 1e-3, "seed {seed}: {left}");
            loops += 1;
        }
    }
    assert!(loops > 20);
}
