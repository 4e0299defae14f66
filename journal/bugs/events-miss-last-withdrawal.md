# events-miss-last-withdrawal

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of `revoked-area-keeps-outputs`.
- **How it showed:** A revoked area withdrew its files, but `/events` ended with the battery still at 1.07 MW.
- **Cause:** The process ended before the streams ran again.
- **Fix:** An area with a local API serves on for a second after it has withdrawn.
- **Cost:** That second. A subscriber that is slower still misses the event.
- **Test:** `tests/bugs/outputs/events-miss-last-withdrawal.py`, which shows the bug on the build before the fix.
