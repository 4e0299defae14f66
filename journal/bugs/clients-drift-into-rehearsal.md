# clients-drift-into-rehearsal

State: open. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** One freed machine took part in a rehearsal. During a rolling restart, it acknowledged an area's summary, and the live cluster scheduled the superseded one.
- **Cause:** A client stayed wherever it was answered, and a later era passed the check of members.
- **Fix:** [Each call names its cluster](../client-cluster.md), from Rust and Python, and a replica of another answers `unavailable`.
- **Cost:** Clients of 0.4.0 name none until they are upgraded.
- **Test:** The tester's script, which failed on `7cef2689`.
- **Reopened:** A new client, or one that slept while most replicas were replaced, can take a rehearsal at its configured addresses for its cluster. `tests/bugs/cluster/new-client-joins-rehearsal.py` is its expected failure.
