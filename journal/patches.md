# Sharing a calm cycle's periods

## The problem

A calm cycle's summary repeats all but a period or two of the last, yet was sent and stored whole. It was worth fixing if that halved either.

## Measurements

Two drills of `generate --areas 6 --seed 1 --buses 300-900 --cycles 8`, whose summaries average 171 kB. Each was compressed by the `zstd` program, alone or against its area's last.

| share of the summary | level 1 | level 3 | level 19 |
| --- | --- | --- | --- |
| Alone | 59% | 58% | 56% |
| A patch, in 42 calm cycles | 1.2% | 1.1% | 1.0% |
| A patch, with a storm before every gate (`--drill day`) | 38% | 37% | 35% |

After new weather a patch is about as large as the summary compressed alone. So patches need know nothing of periods, and the format and its digest stay as they are.

## Where it is used

| place | choice |
| --- | --- |
| From an area | **Kept** for a cycle's first summary. Any later one follows new input, and is on the storm's path. If the replica lacks the base, the area sends it whole |
| In the stores | **Kept.** A summary is a patch against a base in the same move, and becomes the base once that passes an eighth. So a read takes two requests, and a lost bundle harms no other move. By the figures above a calm day takes about a tenth. A chain would take a fiftieth, and up to 96 requests |
| Between replicas, and to schedulers | **Kept,** on the wire only. For 3,800 areas each replica sent 446 MB of copies and 223 MB to schedulers, or 6.7 s of its link. The receiver applies the area's own patch, checks the digest and stores the whole, or asks for that. It goes to every voter even in a burst, since a spared copy would later be fetched whole. [The figures](../docs/figures/registry.md#publishing) have the gain |
| On the replicas' disks | Not built, so every replica still writes every summary whole, and that now bounds a calm cycle. One damaged record would cost many, removing an unused upload could take a base, and those disks now hold only a month |
