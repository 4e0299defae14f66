# expired-master-resumes

State: fixed. Rank 1.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** A master whose certificate had ended was served on five new connections of five, by resuming its TLS session. A lasting connection was never cut either, nor a source's.
- **Cause:** rustls calls no verifier for a resumed session, and nothing looked at dates after a handshake.
- **Fix:** The peer's chain is verified after every handshake, and again whenever a certificate in it or in the authority's file ends. To cut at the earliest end would be wrong, since a peer may send one that it doesn't need.
- **Cost:** A forgotten certificate now ends a link that used to outlast it, so the log warns for 30 days.
- **Test:** `a_peer_is_cut_off_at_its_certificates_end_and_resumes_no_session`. The tester's script fails on 0.5.0.
