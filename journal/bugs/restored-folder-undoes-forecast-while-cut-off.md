# restored-folder-undoes-forecast-while-cut-off

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** An area started on a restored folder, with the registry out of reach. It rewrote its outputs from the old forecast: 137%.
- **Cause:** Only the registry said which documents the area had used.
- **Fix:** The journal keeps the note's citations, and a start goes by them at once. A lone copy also cites what it uses before the registry has confirmed it.
- **Cost:** One journal entry for each new model, list or forecast.
- **Test:** `tests/bugs/deliveries/restored-folder-undoes-forecast-while-cut-off.py`, which fails on 0.6.0.
