# keep-revoked-by-date

State: fixed. Rank 3.

- **Found by:** a model tester.
- **How it showed:** `revoke --keep` of a certificate that a handover had revoked locked its holder out.
- **Cause:** The registry had only its serial number, and a handover revokes by date.
- **Fix:** The order carries the date too. The command also revokes nothing more after any failure of that order, unless the replicas are too old to know it.
  Before, it went on if the order was invalid, as with a clock over 5 minutes fast.
- **Cost:** A new optional field, `keep_issued`.
- **Test:** `keeping_a_certificate_that_its_date_revoked_revokes_no_other` in `crates/flexgate/tests/replicas/main.rs`, and `a_clock_that_is_far_ahead_of_the_registrys_revokes_nothing_in_a_rotation` there, each seen to fail with its part taken out.
