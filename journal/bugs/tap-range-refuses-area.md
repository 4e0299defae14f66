# tap-range-refuses-area

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** An area whose plan was past the end of its taps got no summary, though its battery could have mended that.
- **Cause:** The end of the taps is a large disc whose edge passes near zero. The tracer took any flow under a tenth of a limit to be safe, and so never watched it.
- **Fix:** A line's sure current has no such floor. The floor remains only as the scale of the search.
- **Cost:** None measured.
- **Test:** `tests/bugs/networks/tap-range-refuses-area.py`.
