# mistyped-tie-is-for-ever

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `admin add-tie` named the wrong neighbour once, and that area was on fallback from then on.
- **Cause:** An area certifies nothing while it has a tie with no branch, and no command took a tie away.
- **Fix:** `admin remove-tie` undoes the adding. It and `add-tie` name the revision that their sender saw, and a tie that is added again
  starts at a higher revision, so no late copy of an order or a switch reaches it. A tie that has switched stays until neither fallback
  counts on it. Letting `add-tie` replace the ends would not have mended a mistyped ID.
- **Cost:** A new call and command, in log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/removed_ties.txt`, and `a_late_copy_of_an_order_brings_no_removed_tie_back` in
  `crates/simulation/tests/scenarios/late.rs`. The tester's script held. On overloaded cores it once missed the first of its three schedules,
  for which it gives a starting area 6 s.
