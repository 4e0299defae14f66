# drill-redates-switch

State: fixed. Rank 3.

- **Found by:** a model developer, running the audit.
- **How it showed:** The audit's `races` scenario, at seed 2, found two fallbacks that had lost a tie's section twice.
- **Cause:** The drill saves a switch again to make summaries stale, and gave the repeat a new date. Since `set-feeder-moves-twice`, that tells the registry that the switch really happened then, after the reading. The registry did as documented.
- **Fix:** A repeat has the switch's own date. The scenario and its checks are unchanged.
- **Cost:** None.
- **Test:** `test_a_switch_that_is_saved_again_moves_no_section` in `audit/test_check.py`, seen to fail without the fix.
