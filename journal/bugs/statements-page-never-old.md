# statements-page-never-old

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** With the majority lost, Statements gave no warning. An error that it got then stayed after recovery.
- **Cause:** It read once, and kept a failure as its answer.
- **Fix:** It watches the registry like the other pages, and keeps only a refusal of the form.
- **Test:** `test_a_statement_is_called_old_while_the_registry_is_silent_and_then_recovers` in `crates/console/browser`, which fails on 0.5.0.
