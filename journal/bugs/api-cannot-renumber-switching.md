# api-cannot-renumber-switching

State: fixed. Rank 3.

- **Found by:** a model tester, on `06cf3ff1`. No release has it.
- **How it showed:** A `switching.csv` with new bus numbers got 200, and the network that had them got 422.
- **Cause:** Only devices were remembered at their former buses.
- **Fix:** An area remembers the list before the last, until the next network. A `bus:` entry passes if it gives the new numbers of a branch
  that has just left the list.
- **Cost:** As for devices, a real change followed by just that renumbering looks the same, and passes.
- **Test:** `tests/bugs/networks/api-cannot-renumber-switching.py`, which failed without the fix.
