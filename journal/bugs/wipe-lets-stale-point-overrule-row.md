# wipe-lets-stale-point-overrule-row

State: fixed. Rank 1.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** After a wipe, an invalid point's old state overruled a later row.
- **Cause:** A point that was new to the record outranked any row.
- **Fix:** That of [dead-link-overrules-later-row](dead-link-overrules-later-row.md).
- **Cost:** Such an area holds until one delivery.
- **Test:** `tests/bugs/gateway/dead-link-overrules-later-row.py --wipe`, which failed without the fix.
