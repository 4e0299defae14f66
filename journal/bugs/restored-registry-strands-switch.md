# restored-registry-strands-switch

State: fixed. Rank 3.

- **Found by:** a model tester, as a lead from reading `7cef2689`.
- **How it showed:** Only in the test below. After a restore of the registry, an area that had reported a switch waited for it until its next start.
- **Cause:** It waited for the revision that had acknowledged the switch, and sent nothing again.
- **Fix:** When the ties' revision falls, it forgets that one and reports the switches in its files again, as a start does.
- **Cost:** None known.
- **Test:** `a_registry_that_has_gone_back_is_told_the_last_switch_again` in `crates/area/src/runner/tests/judged.rs`, seen to fail without the fix.
