# future-charge-believed

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A reading that was dated 15 minutes ahead skipped a period's discharge. The next passed for 0.307 MWh of 0.117.
- **Cause:** The future began 30 minutes after the cycle's start.
- **Fix:** On a live clock it begins a minute after the file came, and such a row stays wrong when its time comes.
- **Cost:** A gauge whose clock is over a minute fast leaves its battery idle, with a warning.
- **Test:** `a_reading_from_the_future_is_not_believed_even_when_its_time_comes` in `crates/area/src/runner/tests/unknown.rs`, seen to fail with the fix taken out.
