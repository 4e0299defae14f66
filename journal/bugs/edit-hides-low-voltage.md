# edit-hides-low-voltage

State: fixed. Rank 2.

- **Found by:** a model tester, with a script. No release has it.
- **How it showed:** An edited schedule had a bus at 0.960 pu with no violation, where its plant of 5 Mvar could hold only 0.917.
- **Cause:** The edit's power flow let every plant hold its voltage with any Q.
- **Fix:** It keeps their limits on Q, as the audit of voltages does. So a collapse that those limits cause gets its alarm too.
- **Cost:** A few more quick power flows for each period of an edit.
- **Test:** `tests/bugs/schedules/edit-hides-low-voltage.py`, which failed before.
