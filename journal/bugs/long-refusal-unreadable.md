# long-refusal-unreadable

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A refusal that listed 200 ties reached Python as `RESOURCE_EXHAUSTED`, with no rule.
- **Cause:** Its text went in the headers whole, and gRPC libraries take only 8 kB of those.
- **Fix:** Every failure's text is cut to 1,000 bytes as it is sent.
- **Cost:** A long text's end is lost.
- **Test:** `test_a_long_cause_is_cut_to_fit_the_headers` in `clients/python/test_client.py`, seen to fail without the fix.
