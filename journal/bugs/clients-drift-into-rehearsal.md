# clients-drift-into-rehearsal

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** One freed machine took part in a rehearsal. During a rolling restart, it acknowledged an area's summary, and the live cluster scheduled the superseded one.
- **Cause:** A client stayed wherever it was answered, and a later era passed the check of members.
- **Fix:** [Each call names its cluster](../client-cluster.md), from Rust and Python, and a replica of another answers `unavailable`. That left a new client, and one that had slept. So a rehearsal's identity now says what it is, and only a client with `rehearsal = true` takes one.
- **Cost:** Clients of 0.4.0 name none until they are upgraded. A rehearsal's own clients need that line.
- **Test:** The tester's script, which failed on `7cef2689`. `new-client-joins-rehearsal.py` failed before the second fix. `only_a_client_that_asks_for_a_rehearsal_gets_one` in `crates/protocol/src/client/roster.rs` has the sleeper.
