# found-file-misordered

State: fixed. Rank 1.

- **Found by:** the seeded histories of [the delivery log](../deliveries.md), in 1 of 1,000 for two copies and 3 of 900 for two schedulers. It hasn't been shown on the real programs.
- **How it showed:** An older list stood with no alarm. Each case has a delivery to a stopped process, and a further fault.
- **Cause:** A scheduler's file that may have come at any time in a span was given one date, and counted as saved under it. So a file that was found under a wrong clock outranked a later one (seed 351), and one that may have come again was forgotten (314, 826).
  A standby that was killed just after a shipment took its own writes for a restore, and a list with an old date that came soon after for part of it (697).
- **Fix:** The registry gets the span's start, and the receipt keeps its end, so whatever falls between raises an alarm. A list that came clearly after the rest of a copy isn't called old for its date.
- **Cost:** `flexgate inputs` shows such a file with the date of the one before it. A file in a folder that was restored with new dates needs a new delivery if the registry then goes back past it.
- **Test:** `no_document_that_got_200_is_lost_or_undone`, in `crates/simulation/tests/seeds.rs`. [Numbered documents](../pair-documents.md) have since replaced that fix.
