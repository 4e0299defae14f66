# clock-blip-skips-a-day

State: open. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** The replicas' clocks were a day ahead for 3 s. The open cycle then started in 24 hours.
- **Cause:** The scheduler skipped any number of periods on one reading, and cycles only go forward.
- **Fix:** After a leap ahead of more than a period, it makes no longer skip than one period until the leap has lasted a hundredth of its length, or 15 minutes. It raises an alarm meanwhile. **Left:** a leap that outlasts that, or one during which a scheduler starts, still skips. That needs an order that dates the open cycle back.
- **Cost:** Clocks that were a day slow, and are put right, cost one more period.
- **Test:** `a_leap_ahead_is_doubted_until_it_is_undone_or_has_lasted` in `crates/scheduler/src/time.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
- **Reopened:** A leap of most clocks still skips cycles if it outlasts 1% of its length or 15 minutes, or if a scheduler starts during it. `tests/bugs/cluster/clock-blip-skips-a-day.py --restart` is its expected failure.
