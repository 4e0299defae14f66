# memory-passes-bound-on-five-replicas

State: open. Rank 3.

- **Found by:** a model tester, with 10,000 areas on 0.6.0.
- **How it showed:** In [a jam](retries-keep-registry-down.md), five replicas each had 2,178 to 2,358 MiB and were still growing. The manual gave 2.0 GB.
- **Cause:** Not traced. The budget leaves out small calls and HTTP/2's windows.
- **Tried:** [Fewer pings](../crowds.md) took a replica's peak from 461 to 375 MB with 3,000 areas. It hasn't run at full size since.
- **Test:** None. It takes 10,000 clients and several machines.
