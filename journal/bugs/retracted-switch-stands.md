# retracted-switch-stands

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A third `ties.csv` stated the first one's row again, to take back the second's. All got 200, the registry kept the second, and a line was at 127%.
- **Cause:** The registry took the row for a switch that it knew, and nothing compared it with the area's own later report.
- **Fix:** The document with a tie's latest date stays kept. If the feeder rests on that row alone, and the standing row differs, the area reports the standing one 1 ms after its date. That disputes the tie, as any other earlier date does. A hold of this area alone would have left the neighbour counting on the section. To set the feeder would be wrong for an old file that is sent again under a plain name.
- **Cost:** Both neighbours hold until a row with a new date comes.
- **Test:** `tests/bugs/deliveries/retracted-switch-stands.py`, which fails on 0.6.0, and `a_row_that_takes_back_a_later_switch_disputes_the_tie_until_a_new_date_comes`.
