# lost-object-raises-no-alarm

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Reads of a lone store's lost bundle failed for 45 s, with no alarm.
- **Cause:** The mending of a suspect dropped the answer that no store had it.
- **Fix:** The replica raises the alarm until the object is back, and starts an urgent audit. The first try left the alarm to that audit, and
  the script failed: until the audit got there, `status` said only that damage was mended. A suspect whose mending fails stays one.
- **Cost:** None.
- **Test:** `an_object_that_a_read_finds_in_no_store_raises_the_alarm` in `crates/simulation/tests/scenarios/horizon/last_copies.rs`, which
  failed before the fix, and the script.
