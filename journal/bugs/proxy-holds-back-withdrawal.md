# proxy-holds-back-withdrawal

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Through nginx 1.25 with its defaults, a reader of an area's `/events` still followed withdrawn outputs after 7 s.
- **Cause:** The answer didn't ask a proxy not to buffer it, and an area's stream had a comment only every 15 s.
- **Fix:** `protocol::web`, which serves every plain HTTP port, gives each stream `X-Accel-Buffering: no` and `Cache-Control: no-transform`. That covers an area's stream, the pool's, one that the pool passes on, and a bulk delivery's answers. An area's stream has a line every second.
- **Cost:** One line a second for each reader. A proxy that ignores both headers must still be set by hand, and its reader sees the silence.
- **Test:** `tests/bugs/gateway/proxy-holds-back-withdrawal.py`. It uses a stand-in with nginx's rule unless `NGINX_PROGRAM` is set.
- **Its script:** It counted events, and once failed because the direct reader had one more early state. It now asks that the proxy's reader has the last event of each kind, and still fails on 0.6.0.
