# one-link-skips-all

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A link that named P with 1e12 and -1e12 made the registry refuse every schedule.
- **Cause:** The optimiser merged the terms before allowing for rounding, and the scheduler never dropped a summary that the registry refused.
- **Fix:** The allowance counts the terms as the registry adds them. After a refusal, the scheduler makes the registry's check itself and drops each summary that fails it.
- **Cost:** None.
- **Test:** `crates/optimiser/tests/day/sets.rs`, `terms_that_cancel_too_finely_to_be_checked_are_unusable`. Seen to fail without the fix. No known summary reaches the check after a refusal, so no test does.
