# creased-set-not-dispatched

State: fixed. Rank 2.

- **Found by:** a model tester, in 3 of 45 random areas, before any release had it.
- **How it showed:** `dispatch` refused an exchange from well inside a checked set, in areas with several bent Q(P) curves.
- **Cause:** Blends may now cross knees, which crease the triangulation. The last search keeps only the pieces that are nearest to the exchange, and a crease beside it took all their places.
- **Fix:** Such a period's search keeps every piece that may hold the exchange, by the bends that it has seen, and goes back to those.
- **Cost:** None where the first aim hits. That is still a search, and no proof that it finds the blend.
- **Test:** `every_exchange_inside_a_creased_set_is_dispatched` in `crates/summariser/tests/summaries/compared.rs`.
