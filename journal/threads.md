# One summary on any number of threads

## The problem

Each thread took a run of periods, started cold, and got an even share of the spare standing use. Dark periods need nearly all of that, so a town mesh
lost 9% of its area on eight threads. An area also took spare cores as they came, so its set depended on timing.

## Options

| option | result |
| --- | --- |
| One pool behind a lock | A study found no loss on four threads. But whoever comes first gets the pool, and the cold starts still move with the threads |
| Eight fixed cold runs | The same set, but by estimate 54% more work on one thread. Not built |
| **One fixed route** | The same bytes on 1 and 8 threads, on all nine areas tried |

The route starts cold in the middle, and leaps 14 periods at a time both ways. Short legs take copies of the warm lanes to the periods between. Every period draws
what spare use it needs. If that is too much in all, the costliest are proved again with none.

## What it costs

Against `59979ae` on one thread, the nine areas' mean size at full `energy_use` moved by −0.2 to +0.2%. With the energy spread over the day, it moved by −2.7 to +5%.
The four samples took the same CPU time. Strained areas took longer: long low-voltage mains 2.5 to 3.8 s, a wide band 2.7 to 4.2 s, and the town mesh 16.5 to 23.8 s. An earlier form of this change made some take 95% longer.
Those are single runs on a very busy machine, before the cure below. The speed on many cores was not measured.

- A leg was too short to learn what its periods usually keep, so it retried too often. Now its first periods count alike. That alone took the wide band from 298 proofs to 217.
- Those days start at midnight, so the cold period is now noon, which took 20 retries on the mains.
- The first period is now reached last, and its outer bound came out looser in one test. Its layout gets one more fitting.
- A period three away from the last run's warm lanes then kept 2% less than a cold run, in another test. Any such gap gets that fitting too.

## A star of eight stretches

That route's leaps were in a row, so few threads had work early. Now seven posts leap at once from the eighth, each traces its own poles, and idle threads take over the outer bounds.

Seconds of a cold `summarize`, as medians of three on a quiet 32-core AMD EPYC with AVX2:

| threads | `59979ae`: 1, 4, 8 | `336f1f3`: 1, 4, 8 |
| --- | --- | --- |
| town mesh | 12.6, 6.9, 5.8 | 8.8, 3.0, 1.9 |
| street grid with errors | | 6.2, 2.3, 1.7 |
| long mains | 2.5, 1.2, 1.2 | 2.0, 0.72, 0.54 |
| wide band | 2.9, 1.2, 1.1 | 1.2, 0.49, 0.36 |
| weak feeders | 1.6, 0.66, 0.69 | 1.0, 0.37, 0.28 |
| `urban` | 0.90, 0.41, 0.38 | 0.69, 0.31, 0.26 |

**That commit let the posts leap too early,** after the first period's first try. New lanes had not yet agreed on their local optima, and every stretch inherited the poor ones.
The long mains lost 1.4% of their size, and the wide band 2.0%. With no earlier run, the posts now wait for that period's retries, and the losses are 0.3% and **1.2%**.
That lengthens the serial part on strained areas, and takes the wide band from 131 proofs to 154. The times were not measured again.

## Large devices in loops

A bus whose devices' range exceeds its lines' rating is now a node of the tracer. Inside a span it got the price from beyond the line that it overloaded. The study that
proposed this measured a median 3.6% more area on 15 slow areas, but it failed `devices_that_could_collapse_the_network_still_give_witnesses`.

That lane started warm, retreated from collapse twice, and was called hopeless at its second step, for a multiplier left over from those steps. Such a lane now starts again cold. The test is unchanged.
