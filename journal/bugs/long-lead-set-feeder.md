# long-lead-set-feeder

State: fixed. Rank 2.

- **Found by:** a model tester, on `33974ee`.
- **How it showed:** With gates an hour ahead, an area's restart undid `admin set-feeder` in the fallbacks, and a fast clock made a section
  count twice.
- **Cause:** Any cycle over half an hour ahead was taken for a trial's. An order then had no date, and a report's date was not held to its
  arrival.
- **Fix:** A date is a trial's only if it is far ahead too. An administrator's switch always has a date: the present, or the last reading or
  switch if that is later.
- **Cost:** None. With such a lead, a clock that is over 15 minutes fast still passes for a trial's.
- **Test:** `crates/ledger/tests/rules/transcripts/a_long_lead.txt`, seen to fail without the fix.
