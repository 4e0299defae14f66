# enrol-hides-standing

State: fixed. Rank 3.

- **Found by:** a model tester, by reading `0e0760a`. The test below first ran it.
- **How it showed:** `admin enrol` of a retired area said only "enrolled", though the area stayed out of every schedule.
- **Cause:** Enrolment leaves an area's standing alone, so that it can't undo a hold. The command didn't say so.
- **Fix:** It says that a held, revoked or retired area stays so until `admin release`.
- **Cost:** None.
- **Test:** `enrolling_a_retired_area_says_that_it_stays_retired` in `crates/flexgate/tests/drill/processes.rs`, seen to fail without the fix.
