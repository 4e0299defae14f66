# clock-blip-skips-a-day

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** The replicas' clocks were a day ahead for 3 s. The open cycle then started in 24 hours.
- **Cause:** The scheduler skipped any number of periods on one reading, and cycles only go forward.
- **Fix:** A scheduler doubts a leap for a hundredth of its length, or 15 minutes. That alone left a longer leap, and one during which it starts. So the exchange now [goes back](../going-back.md) once the clocks are right.
- **Cost:** A new call and two commands. The period whose gate the leap closed stays skipped. What areas followed during a leap is filed under the wrong day, and gives way to that day's own schedules.
- **Test:** `clock-blip-skips-a-day.py --restart`, which failed before the second fix, and `long-leap-skips-a-day.py`, in which a cycle of tomorrow is published. The rules are in `crates/ledger/tests/rules/accounts/redating.rs`.
