# memory-passes-bound-on-five-replicas

State: open. Rank 3.

- **Found by:** a model tester, with 10,000 areas on 0.6.0.
- **How it showed:** In [a jam](retries-keep-registry-down.md), five replicas each had 2,178 to 2,358 MiB and were still growing. The manual gave 2.0 GB.
- **Now:** [With no jam](../crowds.md#on-many-machines), the largest had 1,373, 1,844 and 1,880 MiB after three schedules, which is just within the bound. When all areas then restarted, one reached 2,173.
- **Cause:** Not traced. Of one replica's heap of 2.01 GB, 1.53 was in use, and trimming gave back 0.3. The bound leaves out what the allocator keeps, the last four schedules and the calls that wait.
- **Tried:** We suspected that a connection keeps the buffers of its largest upload. A counting allocator found 57 kB for each, whatever had crossed it.
- **Test:** None. It takes 10,000 clients and several machines.
