# audit-locks-out-old-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `flexgate audit` renewed the certificate of a running area of 0.3.0, which could not use it.
- **Cause:** Every client renewed, a command's too.
- **Fix:** Commands never renew.
- **Cost:** A person's certificate ends when `sign` said.
- **Test:** The tester's script, which failed on `7cef2689`.
- **Since 0.6.0:** The script is gone, since it ran 0.3.0 beside this program or after it. The fix stays.
