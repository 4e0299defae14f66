# returned-unit-ignores-its-meter

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A unit with a ramp of 100 MW was metered at 250 MW after its outage had ended, and was told 100 MW.
- **Cause:** Any outage that touched the period before the cycle outranked the reading.
- **Fix:** Only an outage that lasts past the reading does.
- **Cost:** None.
- **Test:** Its script.
