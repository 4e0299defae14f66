# What a schedule says of itself

## The problem

The header had three figures for violations, with [no room for Mvar](bugs/mvar-reported-as-mw.md), no places and no ending. Security and ramps will add more.
But an area of 0.3.0 reads its delivery by position, refuses any further byte, and hashes the header to check the ID. It also refuses a reason for fallback that it doesn't know.

## Options

| design | verdict |
| --- | --- |
| New fields in the header | Every older area would lose its setpoints |
| Two forms of delivery, by the area's release | The ID covers the header, so the two would prove different IDs |
| Only in the grid's part | That is for schedulers alone, so the console and the registry could raise no alarm |
| One more Merkle leaf, which all may read | Built. An area sees it as a hash in its proof, as it sees its neighbours' parts |

The leaf is JSON, and the ID covers its bytes, so a later field changes neither the format nor an old ID. It has the ending, the extent and the worst violation
of each kind. The full list says as much of the grid as the flows do, and can be as long, so it goes with them.

New reasons for fallback are delivered as the nearest old one, and a further leaf covers the true ones.

## Cost

Whatever reads a whole schedule must be upgraded before the schedulers: replicas, the console and `audit`. Areas need not be.
