# late-clock-of-two-stops-all

State: fixed. Rank 1.

- **Found by:** a model tester, as a lead. A model developer showed it on `f5d75711`.
- **How it showed:** With two voters, one restarted with its clock past every certificate's end. No caller was served until that clock was set.
- **Cause:** In a tie a starting replica kept its own time, and judged certificates by it.
- **Fix:** The other replica has just accepted its certificate. So if only its own time is past that certificate's end, it takes the other's.
- **Cost:** None.
- **Test:** `tests/bugs/cluster/late-clock-of-two-stops-all.py`, which failed before.
