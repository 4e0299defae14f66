# Points apart from the files

Until 0.4.0, an area wrote its gateway's states into `switching.csv`, `outages.csv` and `ties.csv`. Two writers replaced whole files, and no
row had a source or a time. Model testers showed ten ways in which a master then held valid outputs for another network, at up to 147%.

## The design

The journal has each point's last good state, when its source last sent it, and the element that it first meant. The state machine lays the
points over each revision of the files, so studies, searches, booking and the fallback see one network. Gateways repeat every point every 10 s.

## Options

These were weighed by reading, and only the chosen one was built.

| question | rejected | why |
| --- | --- | --- |
| Where | A file of the area's own in the inbox | A full disk would refuse the news, and copies merge whole files |
| Where it is laid over | In the study alone | Searches take an unchanged revision for an echo of their own booking, and would keep their outputs |
| Order | Time tags | A tag that lags loses to a deaf gateway's last interrogation |
| Row against point | The file's date | An unrelated delivery would pass for news. The point notes when its row changed instead. Our first design noted only the value that it had overruled, and testers broke that in five ways |
| Row against point | The point for ever | An operator whose source is down couldn't report an opening |
| An open tie | Report the neighbour, and let its point object | A neighbour with no point would count on a dead section |
| A repeated tie | Report it whenever the registry differs | Two closed breakers would trade the section for ever |

## Whether the plant follows a master

Stores idle while no master is linked, unless the plant follows the files. An area learns which from the first master, and used to forget that with its process. We weighed these by reading.

| option | why, or why not |
| --- | --- |
| A setting of the area | Whoever leaves it out keeps the bug |
| The gateway remembers | It may have stopped along with the area |
| The journal alone | A wiped copy, or a standby that was never shipped to, would forget |
| The journal, witnessed by the registry | Built |
| Any gateway with no outputs ends it | One that only brings readings would do so after each takeover. So only one that had outputs can |

## Costs

- The registry can't say that nobody feeds a section, so an area holds while its tie is tripped.
- If the neighbour closes and opens again while this side stays closed, both hold until a `ties.csv` comes.
- Gateway and area must be of the same release. Between their upgrades, an area that has such points shows invalid outputs.
