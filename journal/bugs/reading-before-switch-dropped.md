# reading-before-switch-dropped

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A reading that arrived just after a later switch's report was passed over: 1.55 MW was published for 3.55.
- **Cause:** The area could split a reading only by the present ties.
- **Fix:** Readings are declared whole and never edited, and the registry derives the figure (`crates/ledger/src/fallback.rs`). The drill no
  longer waits for readings before a switch, or reads the meter again to make up for one that was passed over.
- **Cost:** Log version 5.
- **Test:** `a_reading_from_before_a_switch_counts_without_the_section_that_has_gone` in `crates/area/tests/ties`, seen to fail on
  `0e0760a`. It replaces a test that demanded the bug.
- **Its script** began with a reading of the present, and then needed an older one to replace it. Its first reading is now dated earlier.
