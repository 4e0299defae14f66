# old-disk-stays-active

State: open. Rank 1.

- **Found by:** a model tester, who checked the standby's promises under faults.
- **How it showed:** The active machine came back within 8 s on a copy of its folders, and stayed active. Its old inputs replaced the standby's, with no alarm, and a line went to 111%.
- **Cause:** Freshness counts no inputs, so a copy some seconds old ties. With the peer silent for 700 ms, one of any age used its token.
- **Fix:** In part. A start on a copied or damaged journal gives way on a tie, and uses no token while the peer is silent. A snapshot of a whole disk doesn't show as a copy, and a copy can still win if the link stays down for 8 s.
- **Cost:** Such a start waits 8 s if the peer is silent. In the cases left, the area goes by old inputs until they are delivered again.
- **Test:** `a_restored_copy_keeps_its_token_only_against_an_older_state`, in `crates/area/src/station/tests/pair.rs`. None for what is left.
