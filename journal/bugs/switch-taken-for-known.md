# switch-taken-for-known

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** A true switch was dropped in silence: after 32 reports, if the clock had been reset, or if the tie went there, back and there again within one date.
- **Cause:** The ledger took any date before its oldest report for a known switch. The area kept its switches as a set.
- **Fix:** That rule is gone, since each neighbour's last report is kept anyway. The area numbers its rows as they come, and sends each tie's in order.
  There, back and there again from one neighbour alone is a dispute, because a disk that was rolled back says the same.
- **Cost:** A disk that is rolled back by over 32 reports may dispute the tie.
- **Test:** `a_clock_that_is_reset_disputes_a_tie_however_many_switches_it_has_had` in `crates/ledger/tests/rules/fallbacks.rs`, and
  `a_switch_that_looks_like_an_earlier_one_is_reported_too` in `crates/area/tests/ties`, both seen to fail with the fix taken out.
