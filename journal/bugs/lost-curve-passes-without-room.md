# lost-curve-passes-without-room

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A compensator with a Q(U) curve went out of service after the gate. The schedule passed, with a period that loads a line to 111% within the stated error.
- **Cause:** A change counted as foreseen unless one of two reasons spoke against it.
- **Fix:** It is foreseen only if every load, device and curve is the same. Within a forecast, a raised least output, a machine that starts, and a response that changes by more than its bus's loads are unforeseen too. The comparison names every field of a period.
- **Cost:** A restated rating is proved again, though it may change nothing.
- **Test:** `tests/bugs/outputs/lost-curve-passes-without-room.py`, which fails on 0.6.0, and `a_lost_curve_is_no_forecast` in `crates/summariser/tests/summaries/mending.rs`.
