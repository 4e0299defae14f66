# handover-keeps-outdated-summary

State: open. Rank 3.

- **Found by:** a model tester who didn't write the code.
- **How it showed:** An outage was delivered to the standby alone. No alarm showed that. After a handover, four of four gates that were aimed at the claim named the old summary, and the area reported a failure.
- **Cause:** A successor claims with its predecessor's summary, and only then looks at its own input.
- **Fix:** None yet. It should keep a summary only if the proof answers its own input, and a standby that stays ahead should raise an alarm.
- **Cost:** None.
- **Test:** None.
