# timeline-drops-events

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** The Python client's `timeline` lacked an acknowledged withdrawal, after 10,000 more events in that cycle. No call could reach it.
- **Cause:** Lists were cut in silence, and could be narrowed only by cycle.
- **Fix:** Every list sets `more` if it leaves older matches out, and `Span.before` pages back through events and versions. Both clients' lists go on to the end, and the console's timeline pages by it.
- **Cost:** Two new fields, which older programs ignore.
- **Test:** `test_a_timeline_is_whole_however_many_calls_it_takes` in `clients/python/test_client.py`, seen to fail without the fix. `crates/registry/tests/api/lists.rs` covers the calls.
