# slow-clock-blocks-power-up

State: fixed. Rank 2.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** After a power cut, one replica's clock was years back, and another's certificate was three days younger than its own. They completed no handshake, so all waited.
- **Cause:** A clock that was too early was raised only to the date of the replica's own certificate.
- **Fix:** A replica that dials goes by the later of the two dates. [one-clock-blocks-power-up](one-clock-blocks-power-up.md) has the detail.
- **Cost:** None.
- **Test:** `a_replica_dials_whatever_its_clock_says_but_no_peer_whose_certificate_ends_first` in `crates/protocol/tests/tls.rs`.
