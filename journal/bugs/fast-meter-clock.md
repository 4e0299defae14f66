# fast-meter-clock

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With one plant's clock 60 s fast, both neighbours' fallbacks held the section.
- **Cause:** The registry capped a switch's date at its own clock, and a reading's was not capped.
- **Fix:** Readings are declared whole and never edited, and the registry derives the figure (`crates/ledger/src/fallback.rs`). An area's
  reading is compared with its own report by its own dates, and otherwise both are capped. The seeded test found two mistakes of mine: a
  fast clock's new switch could carry the date of an older one, and pass for its repeat, and a rule for coarse dates took a true repeat for
  news. A slow clock at an area that doesn't report the switch can't be told from an earlier reading.
- **Cost:** Log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/readings.txt`. The file failed when its commands were given the rules of log version 4;
  it stops at its first wrong line, so later lines were not seen to fail one by one. `crates/ledger/tests/rules/fallbacks.rs` checks 4,000
  seeded orders against the true exchange, and failed under the old rules.
