# ring-turns-shortfall-into-q

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A ring with fixed roofs and a window of 2 Mvar on its exchange got no summary, though the error moves Q by 0.003 Mvar.
- **Cause:** A mesh passed on only a disc, so half of a shortfall in P counted as drift in Q.
- **Fix:** The drift's sweep keeps its box through a mesh ([the argument](../../docs/internals/certificate.md#forecast-error)).
- **Cost:** One more pass over a mesh's buses in each proof.
- **Test:** `tests/bugs/certify/ring-turns-shortfall-into-q.py`. `the_worst_error_moves_the_exchange_no_further_than_its_drift` in `crates/certificate/tests/shapes` holds the new bound against the worst error.
