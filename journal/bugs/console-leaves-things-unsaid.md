# console-leaves-things-unsaid

State: fixed. Rank 3.

- **Found by:** a model tester.
- **How it showed:** Twelve small faults, all seen in Chromium. Statements didn't say that they covered only part of a span, refused a short one with an early start or no end, ran off a phone's screen, and showed their form with no token. The list of schedules marked no violation. A schedule's page hid that its outages were only ten and that Q limits don't count, and gave an operator dead links and blank results for other areas. Alarms had no count, and held routine deliveries.
- **Cause:** Each page left it out.
- **Fix:** Each is said, or mended.
- **Cost:** An operator's page of a schedule makes one more call.
- **Test:** `tests/bugs/reports/console-leaves-things-unsaid.py`.
