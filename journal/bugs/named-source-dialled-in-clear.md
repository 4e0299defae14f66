# named-source-dialled-in-clear

State: fixed. Rank 2.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** A source with `name` and `plain = false` was believed with no certificate.
- **Cause:** With no `[tls]`, both keys were ignored.
- **Fix:** Such a config is refused.
- **Cost:** A source with a `name` and no TLS needs `plain = true`.
- **Test:** `a_source_that_is_to_show_a_certificate_needs_tls`, in the gateway.
