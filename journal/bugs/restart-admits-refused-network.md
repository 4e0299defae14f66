# restart-admits-refused-network

State: open. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A renumbered network was refused, and then accepted after a restart with a new tie. A line carried 140%.
- **Cause:** The saved files lacked the tie's branch, so they didn't parse, and nothing was left to compare with.
- **Fix:** The reader keeps such files, reads them without ties, and judges new ones against them. A wiped `state` still leaves nothing to
  compare with.
- **Cost:** None.
- **Test:** `nor_does_a_restart_with_a_tie_that_the_saved_network_lacks` in `crates/area/src/station/tests/networks.rs`. It was written with
  the fix, and only the script was seen to fail without it.
