# certified-exchange-refused-for-tap-step

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of `split-trade-jumps-band`, which caused it.
- **How it showed:** Behind split busbars with a capacitor, `dispatch` refused 7 of 72 certified exchanges on the set's edge, because of the tap step. 23 of 400 random substations with a shared exchange had such a point among 12. The six refusals that the tester replayed were right.
- **Cause:** `dispatch` aimed its blend again at each voltage. Near the edge, neighbouring witnesses make nearly one exchange with very different splits, so cancelling 0.12 Mvar of swing moved 1.6 Mvar between busbars. The guard leaves no room for that.
- **Fix:** Where that could make a step jump, `dispatch` keeps one blend across the band, and [trims its miss](../../docs/internals/substations.md#a-power-that-follows-the-voltage) with a blend for each busbar, which the proof covers.
  The test of the taps is unchanged, and still has the last word. Before, 21 of 396 random substations had a refusal among 24 series. After, [one of 1,984 others](rare-tap-step-refusal.md) has.
- **What failed:** Trims within `energy_use` alone left 10 of 3,572 substations with a refusal, mostly at no use, where a kilowatt could only be taken out by losses. Taking the first trim that passed at the ends of the band took some that moved far,
  and failed in between. So a step's size is limited, the other busbars are also tried half way, and the busbar at risk is first left still.
- **Cost:** No coverage: the sets are unchanged, and so is the referee's coverage of the four sample areas. With a shared exchange, `dispatch` searches each period at up to 14 more sets of voltages for three busbars, and 8 for two.
  The trim is a search, with no proof that it always succeeds. Where it doesn't, `dispatch` refuses, as before.
- **Test:** `no_certified_exchange_is_refused_for_a_tap_step` in `crates/summariser/tests/summaries/shared_exchange.rs`, seen to fail without the fix, and `tests/bugs/networks/certified-exchange-refused-for-tap-step.py`.
