# saturated-machine-stalls-areas

State: fixed. Rank 2.

- **Found by:** a model developer, in [the third national run](../national-cycle.md#the-third-run), on `73cb5446`.
- **How it showed:** A pool's machine was saturated for minutes, and its host took 40% of its time. Eight areas there reported a fallback's result 93 to 254 s after they received it, and made no summary meanwhile. Their neighbours went on.
- **Cause:** A verification waited for the lock that [a draft's](../drafts.md) holds, whatever part the draft had. An area that reads a storm's forecast only after the gate is in the first draft with its stale summary. It then mends that draft for the whole day, with no bound on the work. The registry refuses that schedule, and the next has the area on fallback. That one's quick verification waited for the useless one, and summaries wait for the result.
- **The evidence:** The areas' logs are lost, so this is inferred. The scheduler stored a draft 18 s after the gate, and was refused a second later because summaries had gone stale. We saw that one of the eight withdrew after the gate, and the registry named another in a refusal. The table has what such a draft costs. We didn't run the saturated machine again.
- **Wrong guess:** that something urgent waited for a turn at a low rank. No such wait was found by reading.
- **Fix:** Each draft has a lock of its own, and only a schedule with its summary and setpoints waits for it.
- **Cost:** A useless draft is now verified beside the schedule and the next summary, and not before them.
- **Test:** `a_schedule_waits_for_no_draft_of_another_part` in `crates/area/src/runner/tests/searches.rs`. It holds the draft's lock, and was seen to fail while that was the only one.
- **Reopened:** A model tester repeated the last case on 0.6.0. With a storm's forecast just after a schedule, six areas on one core made no summary for 61 to 86 s, where a storm takes 13. The verification mended the whole day with no bound, and the next summary waited for it.
- **Second fix:** That search, and a draft's, [has a bound](../bounded-verification.md), and stays on the board.
- **Its cost:** A schedule that a longer search would have passed is `unverifiable`, and so unpaid. On a busy machine that comes sooner.
- **Tests:** `tests/bugs/serving/areas-stall-on-saturated-machine.py`, seen to fail without it, and `a_spent_allowance_is_no_failure_and_the_first_period_still_gets_its_outputs` in `crates/area/src/runner/tests/failed.rs`.

These are CPU seconds of `dispatcher::verify_while` on `73cb5446`, once each on a busy machine. The areas are from that machine of the run, with their summaries for the first storm. The setpoints are the nearest to their plans, since the run's were not kept.

| areas | on the summary's forecast | on the next storm's |
| --- | --- | --- |
| The eight | 0.01 to 0.24 | 0.2, 5.9, 9.7, 10, 11, 11, 12 and 16 |
| 43 others | 0.01 to 0.03 | 0.06 to 112, with a median of 7. One more was stopped unfinished |

So the eight are no harder than their neighbours. What set them apart was probably that they were late to withdraw.
