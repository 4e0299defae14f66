# copied-state-displaces-running-area

State: open. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A `cp -a` backup of a running area with no standby displaced it, and passed while using batteries that were out.
- **Cause:** The copy has the claim's token too, and only a pair asks whether its record is foreign.
- **Test:** `tests/bugs/outputs/copied-state-displaces-running-area.py`, an expected failure.
