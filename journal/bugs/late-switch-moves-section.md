# late-switch-moves-section

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area came back with a switch that had since been undone. The tie was disputed, and both fallbacks were off by the
  section.
- **Cause:** A late report always moved the section, even if the neighbour had reported that very switch.
- **Fix:** A known switch is a repeat from either neighbour. Another late one still disputes the tie, but is filed by its date if it fills a
  gap or echoes a known switch. Merging both neighbours' reports into one entry was tried first, and lost the middle of three quick
  switches.
- **Cost:** Log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/readings_and_disputes.txt`. The file failed when its commands were given the rules of log
  version 4; it stops at its first wrong line, so later lines were not seen to fail one by one. `crates/ledger/tests/rules/fallbacks.rs`
  checks 4,000 seeded orders against the true exchange, and failed under the old rules.
- **Its script** began with a reading of the present, and then needed an older one to replace it. Its first reading is now dated earlier.
