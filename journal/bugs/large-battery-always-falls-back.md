# large-battery-always-falls-back

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** An area whose battery could take it past its enrolment had a full summary at each gate, and fell back in each cycle.
- **Cause:** It cut its sets only once the registry had refused one, and the registry tests a set with its stores idle.
- **Fix:** It always cuts them, unless the sum of all its loads, devices and shunts, with their losses, is within the enrolment. A limit costs work even where it cuts nothing. At first any change in the limits called for a new summary, and an area that was enrolled with none then withdrew its first, when the registry filled them in.
- **Cost:** An area whose peak takes that sum past its enrolment proves its day again once.
- **Test:** `tests/bugs/outputs/large-battery-always-falls-back.py`, which fails on 0.6.0.
- **A test that changed:** The Python client's test of alarms waited for the registry to refuse a summary, which no longer happens. It now waits for the refused fallback, and checks that the area has no summary.
