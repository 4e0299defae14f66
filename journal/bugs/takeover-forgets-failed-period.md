# takeover-forgets-failed-period

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A standby with an old record took over in a period whose schedule had failed. It gave no outputs and no alarm, at 150%.
- **Cause:** A start took only passes from the registry.
- **Fix:** It takes failed schedules too, and gives the safest outputs wherever the plans break a limit. Any other running period is judged
  as in `missed-gate-hides-overload.md`.
- **Cost:** None known.
- **Test:** The script, which fails on `7cef2689`.
