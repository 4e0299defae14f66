# restart-out-of-touch-withdraws-outputs

State: open. Rank 2.

- **Found by:** a model tester. 0.3.0 does it too.
- **How it showed:** An area restarted while no replica answered. It withdrew outputs that were still right, with an alarm, and its line went from 98% to 130%.
- **Cause:** It verifies the outputs again only once it has heard from the registry.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** None.
