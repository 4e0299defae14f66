# first-release-proofs-refused

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** `check` refused four of 0.1.0's summaries of small meshes, which `0e0760a` proves.
- **Cause:** The fix for [old-summary-refused](old-summary-refused.md) swapped one order of a mesh's buses for another, and neither is always the tighter.
- **Fix:** The thorough proof tries both. Each gives a true M.
- **Cost:** A refusal takes one more proof.
- **Test:** `tests/bugs/sets/first-release-proofs-refused.py`. Two more of the tester's summaries are [still refused](first-release-rounding-refused.md).
