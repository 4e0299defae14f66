# alarm-caps-stated-error

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area that was off by 0.3 MW, with a stated error of 0.5 MW, got the alarm.
- **Cause:** The stated error was capped by the connection's size.
- **Fix:** The size serves only for an area that states no figure.
- **Cost:** An area can quiet this alarm by stating a large error, as it could by misreporting its meter. Payment doesn't depend on it.
- **Test:** `a_stated_error_counts_whatever_the_connections_size` in `crates/ledger/tests/rules/accounts.rs`. That was written after the
  fix, and not seen to fail. The tester's script fails on `7cef2689`, and holds now.
