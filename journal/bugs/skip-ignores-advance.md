# skip-ignores-advance

State: fixed. Rank 3.

- **Found by:** a model tester.
- **How it showed:** `admin skip --advance 4` succeeded just after a scheduler's skip by one period, and did nothing.
- **Cause:** Any skip of a skipped cycle was a repeat.
- **Fix:** One that asks for more periods than were skipped is refused, and says when the next cycle starts.
- **Cost:** A new command in log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/promise_4_one_schedule_a_cycle.txt`, seen to fail with the fix taken out.
