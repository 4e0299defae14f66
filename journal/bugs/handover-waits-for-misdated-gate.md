# handover-waits-for-misdated-gate

State: fixed. Rank 3.

- **Found by:** the simulation with two copies, at seed 10600.
- **How it showed:** A handover hadn't begun after 15 s, though the gate was over a minute away. The active copy went on working.
- **Cause:** An area foresees a gate from the date of the last, which was two minutes early. A handover waits from a minute before that time until the gate has passed.
- **Fix:** A handover goes by the middle of what the last three gates foretell. The wait itself stays, since it protects a successor that must save a new summary.
- **Cost:** For one cycle after the gates' lead is changed, it goes by the old lead. Two early gates among three count as such a change.
- **Test:** `a_handover_waits_for_the_true_gate_and_not_for_what_an_early_one_foretells` in `crates/simulation/src/plant/pair.rs`, seen to fail without the fix. Seed 10600 no longer shows the bug, even without it.
