# raw-link-to-dead-bus-carries

State: fixed. Rank 2.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** A classic DC link from a bus of type 4 delivered 50 MW.
- **Cause:** Equipment on dead buses was found by a record's first line, and a link names its buses on later ones.
- **Fix:** Such a link is off.
- **Cost:** None.
- **Test:** `test_a_classic_link_to_a_dead_bus_is_off` in `tools/convert/test_sources.py`. Seen to fail without the fix.
