# unstated-supply-overloads

State: fixed. Rank 1.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** An imported area was proved for a supply of 1.025 pu and scheduled at 0.952. It passed, at 105% loading.
- **Cause:** The terms held only a supply that `area.toml` stated, and the scheduler kept only that.
- **Fix:** Every enrolment and summary states the range that the proof assumes. One that states none is held to the enrolled range, and is an alarm in a live exchange. The same case now loads the transformer to 97.6%.
- **Cost:** An area of 0.3.0 can't be protected until it states the key or is upgraded. One that enrolled with no range must now accept only its band or 0.98 to 1.02, or it could never state its true one.
- **Test:** The transcript `supply.txt`, and `a_live_summary_that_states_no_supply_is_an_alarm` in `crates/ledger/tests/rules/limits.rs`.
