# What a document was written for

## The problem

Revisions order one file's documents, and nothing orders two files. So the code guessed which network a list was for, which unit a forecast was in, and which files belonged together.
Testers, all models, got lines to 122 to 160% that way, mostly with no alarm. Other facts about a document, such as a 409, lived only in memory.

## The design

The store gives each document a context when it first keeps it. That is in the index, and goes to the other copy.

| fact | what it is |
| --- | --- |
| Basis | For each file that it rests on, the document in its own request. Otherwise the highest accepted one and all above that, as of before the look that found it. A late forecast takes that of the revision below |
| Lot | The other files of its request, but for readings. A lot is written whole or not at all, and `deliver`'s markers list it |
| Conflict | Each file's last 409, with the revision that must be passed |

The options were weighed by reading, and only the chosen ones were built.

| question | chosen | and not | because |
| --- | --- | --- | --- |
| Who picks the readable model? | The role, from stored candidates | The store, when it keeps the list | A parse of the network would come before each sync |
| Where does a needed old model live? | In `kept/bases`, retired like any other | Held back from retirement | One copy may have retired what the other needs, and every rule about held documents would need an exception |
| How does a late forecast find a retired predecessor's basis? | Each basis says since which revision its models have stood, and the ones before | A basis for each retired name | That is about 600 kB for each area |
| How is a lot written? | Marked unfinished in the index, and then finished | Hidden while a member is unknown | A member may be retired before a new copy is filled |
| How is a lot left for a stopped process? | As documents whose markers list it | As one request | Each file keeps its own answer, and people can see and remove it |

At first a late forecast took the basis of the next lower one that was still held. The seeded test found the flaw: a retired one in between may have been for other models. Such a forecast now has no basis, and a period that needs its row holds.

0.6.0's documents get a basis when the store opens. An accepted list is for the model in force, which it was judged to fit. A forecast that is older than that model has none.

## Urgent input

| behind | wrong outputs stood for, on 0.6.0 | now |
| --- | --- | --- |
| 8,640 readings | over 30 s | 0.9 s |
| A disk that is full or hangs, by `PUT` | over 45 s | 0.5 s |
| Two meter files of 48 MiB | 8.7 and 12.0 s | 0.4 s |
| 16 refused forecasts of 13 MiB | 4.4 and 4.7 s | 0.1 s |

The figures are those of the scripts in `tests/bugs/deliveries`. The new ones are single runs, on four busy cores.

A cache of parses by digest would have mended only those forecasts that fail to parse, and a budget for each review would still parse one file under the lock. A copy of the judge serves readings and forecasts alike.

## Cost

The index is at version 2, and the link between copies has a new name. A document that is no reading takes one more sync, and a lot two.
