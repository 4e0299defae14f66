# shortage-passes-capability-curve

State: fixed. Rank 1.

- **Found by:** a model developer, on adding rarer equipment to the seeded days. It was seen in the optimiser's own tests, and not on real processes.
- **How it showed:** On 2 of 400 days the stated unserved power was not what the flows bore out. In a shortage, a generator was told to give 100 MW and 20 Mvar, where its curve allows no Q at 100 MW.
- **Cause:** A curve is a bus of its own, whose imbalance cost the same as unserved power. Passing the curve by a little spared more load than that.
- **Fix:** Each side is weighted so that passing it costs twice what shedding P alone, or Q alone, would. The weight stops at 40, for a side within 3° of an axis.
- **Cost:** Such a day shows its whole shortage.
- **Test:** `a_shortage_takes_no_generator_past_its_capability_curve` in `crates/optimiser/tests/day/equipment.rs`, seen to fail without the fix. The seeded days now check the curves too.
