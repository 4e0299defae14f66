# regulator-bank-outside-outer

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A safe export lay 0.221 MVA outside `outer`.
- **Cause:** A bank's cautious limit served as its outer limit too.
- **Fix:** Its outer limit is the one that its members' ratings imply.
- **Cost:** None.
- **Test:** `a_bank_of_regulators_has_an_outer_limit_that_its_members_imply` in `crates/grid/tests/inputs/whole_ranges.rs`. It was written
  with the fix, and only the script was seen to fail without it.
