# Leads on the gateway and on payments

A model tried these. The timings are of a debug build, with three replicas on four cores of a busy machine.

| lead | what was tried | verdict |
| --- | --- | --- |
| A statement after a whole fleet's backfill | 380 areas each sent a past day of 10 s readings through the API, 3.3 million rows | Harmless. One area's statement took 0.6 s, and the fleet's 1.2 s. All 36,480 lines had their mean. One replica peaked 160 MB above the others |
| `explain` searches the whole fleet's events | 380 areas declared every 10 s, for ten cycles | It took 0.13 s at 68,400 events, and 0.5 to 0.9 s at 342,000. A whole day's would take about 7 s, which we didn't run |
| A wiped area forgets its master if the registry was restored from before that | A test of the station | True: [restore-forgets-master](bugs/restore-forgets-master.md) |
| After a restore, an area that lost its machine too doesn't hold for its points | Reading | True, and [the manual](../docs/operations.md#restoring) has the step for it. Nothing is left that knew of a point's state, so the area is as a new one: its files speak for an invalid point, and `bad_input` is on |

By the manual's prices, a whole day of `explain` costs about 1,640 of the caller's 2,000 tokens. What several runs in a row do to an area is [still a lead](leads-untried.md).
