# deep-surplus-misses-deadline

State: open. Rank 2.

- **Found by:** a developer (a model), from a tester's lead.
- **How it showed:** PEGASE's 1,354 buses at 22 to 36% of their load, with four live areas on three busy cores. The cycle was skipped after its 120 s, with no other error. It is now published after 90 s.
- **Cause:** Time ended every solve, even one with no schedule. A stricter solve that may take no step proves nothing, so all five ran, each with a first stage that couldn't be stopped. The retry then began from nothing.
- **Fix:** Time only lowers what is asked. After a quarter of it, each solve ends once it is lawful or proves its violation, and after half, the first schedule that may be published stands. A solve that is no longer wanted stops between periods. The retry with twice the time is gone, and each try counts from the time that is left.
- **Cost:** A hurried schedule has had no further starts. Of 1,200 made-up days solved in the utmost haste, none failed, 99 had over 1% more violation, and 11 of those would have had none. A machine that can't finish two solves in the time still skips the cycle.
- **Test:** `crates/optimiser/tests/day/haste.rs`. All three were seen to fail with the fix undone: any haste ended a solve at once, and a cancelled one still solved its periods. What haste can cost is [hurried-solve-keeps-violation](hurried-solve-keeps-violation.md).
- **Reopened:** The fix left the case that this account admits. No test shows it, and it was not run again. It needs a machine too slow for its deadline, so a test would be a timed one.
