# dead-area-hides-avoidable-overload

State: open. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Beside an area on a dead bus, a path was left at 130% with the plant that relieves it off, as `optimal`.
- **Cause:** A strict solve's schedule stands only if it gains 1% of the period's whole penalty, and the proof is of the same sum.
- **Fix:** A held area on a dead bus is left out of the solve, as the bus's own load is. Other large violations that can't be avoided, such
  as an island's shortfall, still hide small ones.
- **Cost:** `cost` and `penalty` no longer count such an area. Its violation is still listed.
- **Test:** Its script. With `--stranded` it shows what is left.
