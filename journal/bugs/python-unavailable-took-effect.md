# python-unavailable-took-effect

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After a power cut the Python client raised `unavailable`, which means no effect, for an order that then took effect.
- **Cause:** It raised the last attempt's error, and forgot that an earlier one was in doubt.
- **Fix:** It remembers the doubt, and then raises `unknown`. A failure with no details gets its documented kind too: `unknown` for a broken connection or a timeout, `unavailable` if none was made, and `invalid` past the size limit. The tester's script gave no verdict at first, since an order without `seen` now waits for a read and never reached the log. It was run again with `seen`.
- **Cost:** None.
- **Test:** `test_a_doubt_outlasts_later_attempts` in `clients/python/test_client.py`, seen to fail without the fix.
