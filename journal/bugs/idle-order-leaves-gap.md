# idle-order-leaves-gap

State: fixed. Rank 3. The fix of `late-order` brought it in.

- **Found by:** a model tester's checker, on `33974ee`.
- **How it showed:** The timeline's revisions had gaps.
- **Cause:** An order that changed nothing took a revision, to shut out earlier copies, but recorded no event.
- **Fix:** It records one, which names no area.
- **Cost:** That event.
- **Test:** Each transcript in `crates/ledger/tests/rules/` now counts its events. Two were seen to fail without the fix.
