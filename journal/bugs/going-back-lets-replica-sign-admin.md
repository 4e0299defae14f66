# going-back-lets-replica-sign-admin

State: ended. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After going back to 0.3.0, a revoked replica's key made an administrator.
- **Cause:** Its second certificate was an ordinary intermediate, whose limits only later programs know.
- **Fix:** That certificate now has a purpose of its own, so earlier releases refuse all that it signs.
- **Cost:** Those that 0.4.0 signed can't be recalled, so going back to 0.3.0 with one needs a new authority. An area of 0.4.0 with a standby gets no renewal from a new signer.
- **Test:** `a_program_that_knows_nothing_of_renewals_takes_none` in `crates/protocol/src/grpc/renewed.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
- **Reopened:** Under 0.3.0, a replica that 0.4.0 certified can make an administrator. `tests/bugs/cluster/going-back-lets-replica-sign-admin.py --by-0.4` is its expected failure.
- **Why no fix is possible:** The run needs only 0.4.0, which signs the intermediate, and 0.3.0, which accepts what that signs. This program need never be started, so no change to it alters that run.
  Nor can it protect an exchange that does run it in between. 0.3.0 judges a caller by three things, and each is out of reach:

  | 0.3.0 looks at | why this program can't use it |
  | --- | --- |
  | The chain that the caller shows | The intermediate is public: every renewed client shows it. Deleting `renewer.pem` takes it from no one |
  | The log's revocations, by the last certificate's serial number and name | The signer chooses both, so no list covers them. And going back restores a backup that 0.3.0 wrote |
  | The key in `ca.pem` | It signed the intermediate. Another key is a new authority, which the changelog's steps already ask for |

- **Since 0.6.0:** Going back to 0.3.0 is not offered, which ends this. The script is gone.
