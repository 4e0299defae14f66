# stopgap-settles-far-from-balance

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of [stopgap-rests-far-from-balance](stopgap-rests-far-from-balance.md), which it shows to have been partial.
- **How it showed:** On that bug's grid, with other loads and another spur, 2 of 13 days had one period that was 160 or 367 MW out of balance, where the others were about 60. Its plants were told to give 181 or 383 MW, where 67 were already too much.
- **Promise:** [surplus-day-skips-cycle](surplus-day-skips-cycle.md): "A stopgap's surplus is true, but may be a few percent larger than it must."
- **Cause:** `Bold::roughly` brought its last state to rest only if losses still paid. Otherwise that state might not quite balance, and then any earlier look that did outranked it, however wild.
- **Fix:** If there has been an earlier look, the last state is brought to rest too. Of 900 single periods, 2 were over 430 MW out of balance, and now none is over 80.
- **Cost:** Up to 30 more steps in such a period.
- **Test:** `a_last_state_that_nearly_balances_beats_a_wild_one_that_does`, in `crates/optimiser/tests/day/rough.rs`. `tests/bugs/schedules/stopgap-settles-far-from-balance.py` is listed as `timed`, like that bug's script.
