# unstarted-area-delays-every-gate

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area that was enrolled and never started had no alarm, and every gate waited for it.
- **Cause:** The roll left out incarnation 0.
- **Fix:** It is on the roll from its enrolment. No older log has a finding about incarnation 0, so this needs no new command.
- **Cost:** None.
- **Test:** `crates/ledger/tests/rules/transcripts/silence.txt`. That was written after the fix, and not seen to fail. The tester's script
  fails on `7cef2689`, and holds now.
