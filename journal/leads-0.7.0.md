# Leads after the first fixes of 0.7.0

Model testers and developers left these. Unless it says otherwise, each comes from reading, and nobody has run it.

## Fixes that no tester has tried

All those whose accounts say "No release has it", and the pacing of edited schedules. Most scripts of the other fixes were not rerun with `--control`, and most new Rust tests were not seen to fail.

## Tests that may check less than they seem to

- A script whose meter reading is false may now get `unverifiable` at once, and hold without reaching its trigger. `switch-waits-for-verification` did. `late-reading-overfills-account` now states no errors for that reason, and nobody has seen it catch its bug since.
- The upgrade tests give every area a huge `max_age`, so none runs with the default ages.
- `the_lines_that_some_guides_stand_for_never_change` no longer pins days with unsplit droops, which 0.6.0's evidence has. It needs a second assertion, with the old digest.
- The Python client's test of alarms now has a refused fallback, and not a refused summary.
- The console's test of stragglers once failed under load.

## Leads

| part | lead |
| --- | --- |
| Outputs | Held energy doesn't move with a battery across a tie |
| | A gateway with a dead link holds the exchange, while the meter's check expects the outputs |
| | A proof of 0.6.0 for a droop through 1 pu has been checked only by the pinned areas |
| Points | After a silent cut, the gateway dates stale meter values as new for about 35 s. A fallback may rest on a reading of half an hour ago anyway, so that can only put 4% of one period's mean at the last value |
| Lists | `ties.csv` ignores its lot's fate. With over 16 refused `ties.csv`, the oldest one's tie may be forgotten |
| | An area has no alarm for a list that went ahead of a refused network |
| Copies | Removing a tie from a pair's configs in turns blocks the handover. If only a pool's standby accepts a new certificate, and is replaced before `revoke --keep`, the area stays down |
| | A file server that is lost between an area's read of a proof and of its pages may hold up that result. A process can't start while its disk hangs |
| Registry | A crowded client may take 10 s to leave a hung replica. Retries at a full disk use up an area's allowance |
| | Areas may drop the running period's lawful schedule at `confirm-leap` |
| | A new tie stays disputed though the neighbours' old reports agree with the administrator |
| Schedules | With two schedulers, one's refusal for late inputs may refuse the other's older solve in the last third of the time |
| | The audit's seeded test has no islands |
| | `admin delay` is silently capped by the lead time |
