# What the fixes since 0.4.0 cost

The README's 380-area drill ran on 32 idle cores, in turn on two commits, three times each. Every run passed. Each commit generated its own fleet from seed 1.

| median, and range | `7cef2689` | `db4ececf` |
| --- | --- | --- |
| The storm cycle | 16.4 s (15.6 to 16.6) | 16.9 s (16.8 to 17.2) |
| The next cycle | 5.1 s (4.8 to 5.5) | 5.8 s (5.5 to 6.2) |
| The peak of memory that it reports for areas | 419 MB | 472 MB |

The same comparison on `ba2dc081` showed no clear change. We didn't divide the cost among the later fixes. [Larger sets](cautious-sets.md) are the likeliest cause.
