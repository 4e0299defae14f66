# The console's page for the day

## The problem

A schedule says when the grid binds, what was moved and what room is left, but only in the scheduler's files. For 3,800 areas that is 365,000 rows. A control room needs it at a glance, and an operator may see only its own share.

## The design

The console reads a schedule once, sums it, and sends the page five SVG pictures and tables of 20 rows. Apart from the list of missed orders, an answer doesn't grow with the fleet. Sending every row for the browser to draw was not built: it would be tens of megabytes for each page and cycle, and a second way to draw charts.

- **Rows of bars, each with its own scale, and not a heat map.** In the large run, shadow prices were near 8,000 where limits were short of room, and they are near 100 on an ordinary day. One colour scale would hide the ordinary ones. The cost is that rows are compared by the peak printed beside them.
- **The address keeps a time, and not a period's number.** So the page can follow the schedule in force, and still show 18:00 after the next gate.
- **A day is read in the background.** An operator gets no report from the registry, so its console fetches its own areas' summaries and works their room out. That can outlast a request, which would then be dropped and begun again for ever. A request waits 2 s, and then says that the schedule is being read.

## Measurements

One run, with a development build whose console and registry were unoptimised, on four shared cores, in Chromium. The summaries of 95 generated areas were each split into 40 and submitted to one real replica by a throwaway client. A real scheduler solved them, on a grid of 72 buses, with 190 orders of which 38 could not be kept. The split left the stated errors and the bounds on shares of energy unscaled or wrongly scaled, so only the sizes are realistic. CI has no test of this size.

| with 3,800 areas | first picture | a move of the slider | the console's peak memory |
| --- | --- | --- | --- |
| a viewer | 1.1 s | 0.10 to 0.17 s | 247 MB |
| one operator of them all, with 613 MB of summaries to fetch | 49 s | 0.07 to 0.13 s | not measured |

## A wrong guess

The first version showed only the room at the scheduled energy in its tables and by bus, as that is the figure that holds. On 95 real summaries, that room averaged 170 MW for more import and **0.0 MW for less**: solar is already at its most, and a store gives no more without using more energy. With the stores at full power the averages were 787 and 593 MW. The page therefore said that nothing was left in the very direction that relieves an evening's congestion. It now shows both everywhere, and ranks by the second.

Neither figure says for how long the stores could keep it up. That is still missing.
