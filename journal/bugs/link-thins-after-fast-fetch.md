# link-thins-after-fast-fetch

State: fixed. Rank 3.

- **Found by:** a model that checked the fix of [large-summaries-starve-small](large-summaries-starve-small.md), on `9ebc84f8`, in one run.
- **How it showed:** Both schedulers' links were thinned to 10 Mbit/s just after a quick cycle, with ten summaries of 3.5 MB and 30 of 12 kB. At the next gate, 12 of the small areas fell back. At later gates none did, and every gate was published.
- **Cause:** After a quick cycle a scheduler asks for all ten large summaries at once. It did send the small ones' calls at once too, but their replies couldn't overtake. The large ones had taken all 16 MiB of HTTP/2's window for the connection, and the replica's kernel held up to 4 MB ahead of any other byte. We had blamed the scheduler's own window, which needed no change.
- **Fix:** A client's connection has a window of 1 GiB, and a replica leaves at most 256 kB unsent in its kernel for each client.

  | small areas that fell back, in each run | 10 Mbit/s | 3 Mbit/s |
  | --- | --- | --- |
  | before | 7 | |
  | only the short backlog | 2 | |
  | only the wide window | 0 | 25, 16 |
  | both | 0 | 15, 0 |

- **Cost:** None was measured. A link that falls to 3 Mbit/s can still cost small areas that one gate, and why is [unsettled](../leads-untried.md).
- **Test:** `serving/large-summaries-starve-small --sudden` in `tests/bugs`. It failed on `73cb5446`.
