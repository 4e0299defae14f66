# copied-state-displaces-running-area

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A `cp -a` backup of a running area with no standby displaced it, and passed while using batteries that were out.
- **Cause:** The copy has the claim's token too, and only a pair asks whether its record is foreign.
- **Fix:** An area with no standby uses no token either while its record is foreign.
- **Cost:** A `state` that was moved by copying waits for the registry's 8 s of silence.
- **Test:** `tests/bugs/outputs/copied-state-displaces-running-area.py`.
