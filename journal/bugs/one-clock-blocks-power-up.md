# one-clock-blocks-power-up

State: fixed. Rank 2.

- **Found by:** a model tester, on `33974ee`.
- **How it showed:** After a power cut, one of five replicas had a clock three days back, from before the certificates. The other four waited for it. So they did for one
  past the certificates' end, and for one that was back while another's certificate was days younger than its own.
- **Cause:** A starting replica had no agreed time, so it judged handshakes by its own clock and was silent. A start of all needs every answer.
- **Fix:** A replica compares clocks while it starts. When it dials, a time before either certificate's issue, or past the end of its own, gives way to the later issue. If its own has really expired, the far end refuses it.
  One span is left: see [clock-between-ends-blocks-power-up](clock-between-ends-blocks-power-up.md).
- **Cost:** A replica whose own certificate has expired will dial one whose certificate has too.
- **Test:** `a_replica_dials_whatever_its_clock_says_but_no_peer_whose_certificate_ends_first` in `crates/protocol/tests/tls.rs`, seen to fail without the fix. Also `tests/bugs/serving/one-clock-blocks-power-up.py`.
