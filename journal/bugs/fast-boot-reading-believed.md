# fast-boot-reading-believed

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A machine that was 10 minutes fast, and cut off, let in a reading by that clock. After the clock was set and the area restarted, the reading was believed, and a battery overdrawn.
- **Cause:** Which clock had dated the file's arrival was not saved.
- **Fix:** It is saved. If the machine's clock has been set since, or it has rebooted, those rows don't count.
- **Cost:** A reading that came before the clock was first checked is lost by a reboot in that time.
- **Test:** `a_reading_that_a_fast_clock_let_in_is_not_believed_after_a_restart` in `crates/area/src/runner/tests/clocks.rs`, seen to fail without the fix.
