# replayed-closing-takes-section-back

State: fixed. Rank 1.

- **Found by:** a model tester, on `d048e761`. 0.6.0 has it too.
- **How it showed:** After a cut, a source answered that a tie was off, and then replayed its buffered closing and opening. The registry gave the section to that side, and the true feeder's outputs put a line at 137%.
- **Cause:** A replayed event got the date of the last answer, and was delivered before the next one. An opening reports nothing, so the closing stood.
- **Fix:** A tie's closing that is tagged before the last word counts only once an interrogation confirms it.
- **Cost:** A true closing whose source's clock lags waits for that answer, and is dated by it.
- **Test:** `tests/bugs/gateway/replayed-closing-takes-section-back.py`.
