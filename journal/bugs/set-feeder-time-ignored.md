# set-feeder-time-ignored

State: fixed. Rank 2.

- **Found by:** a model tester, on `33974ee`.
- **How it showed:** `set-feeder --at` changed nothing once the feeder was recorded. And a time from before the enrolments left the section
  with the wrong area.
- **Cause:** Only the first date of a run of reports counted. An enrolment's base was taken for a meter's reading, which holds a section.
- **Fix:** An administrator's later word dates the switch again, though never later than a neighbour did: that may be a switch there and
  back. An enrolment's base holds no section, whatever the dates. A time from a
  fast clock is held to its arrival, as an area's is.
- **Cost:** None.
- **Test:** `crates/ledger/tests/rules/transcripts/administered_ties.txt`, seen to fail without any part.
