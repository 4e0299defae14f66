# allowed-delay-skips-cycle

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A delay that the registry allowed, but longer than the lead, skipped the cycle.
- **Cause:** The scheduler waited out any delay, though its deadline stayed at the period's start.
- **Fix:** A delay ends when only the time to publish is left.
- **Cost:** Such a delay is shorter than the administrator asked, and `admin delay` doesn't know that.
- **Test:** `tests/bugs/schedules/allowed-delay-skips-cycle.py`, which shows the bug on `0e0760a`. Also `a_delay_leaves_the_time_to_publish`, which tests new code, so it was not seen to fail.
