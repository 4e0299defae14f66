# second-late-switch-is-dropped

State: open. Rank 2.

- **Found by:** a model tester, on the fix of [ties-in-disorder-falsify-fallback](ties-in-disorder-falsify-fallback.md). 0.6.0 refuses every late row.
- **How it showed:** A section went to the neighbour and back twice in one period, and the four revisions of `ties.csv` came newest first. The oldest got 200 and never counted, so the statement's plan moved for 200 s of a true 500.
- **Cause:** `has_past` and `report_late_switches` take only a row that lies between two spells of the other neighbour. A late switch back is refused, and a row beside a spell of its own feeder is forgotten after its 200.
- **Fix:** None was tried.
- **Test:** `tests/bugs/orders/second-late-switch-is-dropped.py`, an expected failure.
