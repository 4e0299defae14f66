# chp-loses-reactive-power

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A CHP plant that is off in one period offered no reactive power all day.
- **Cause:** A device had one range of Q for the day.
- **Fix:** `Flexible::q_range` gives a period's range, and the witnesses, the tracer, the outer bound, dispatch and the judges all read that. Older proofs keep the old reading.
- **Cost:** None measured.
- **Test:** `crates/summariser/tests/summaries/machines.rs`. The script showed the bug before the fix, and held after it. The Rust test failed with the fix taken out.
