# going-back-lets-replica-sign-admin

State: open. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After going back to 0.3.0, a revoked replica's key made an administrator.
- **Cause:** Its second certificate was an ordinary intermediate, whose limits only later programs know.
- **Fix:** That certificate now has a purpose of its own, so earlier releases refuse all that it signs.
- **Cost:** Those that 0.4.0 signed can't be recalled, so going back to 0.3.0 with one needs a new authority. An area of 0.4.0 with a standby gets no renewal from a new signer.
- **Test:** `a_program_that_knows_nothing_of_renewals_takes_none` in `crates/protocol/src/grpc/renewed.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
- **Reopened:** Under 0.3.0, a replica that 0.4.0 certified can make an administrator. `tests/bugs/cluster/going-back-lets-replica-sign-admin.py --by-0.4` is its expected failure. It needs both releases, and no change to this one can mend it.
