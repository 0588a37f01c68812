# Last words

## The problem

A relay said `ended` if it had seen the last source finish, and had seen none vanish. So its answer depended on what it had witnessed. A finish during a cut counted as a loss, a crash during a cut as a finish, and a viewer who came back 4 s late heard nothing.
Rosters told a restarted relay of earlier losses, but had no order, so a relay ignored any name that it knew.

The simulator checked only for a false `ended`. Once it also demanded a true one after clean exits, pauses and cuts, 304 of 500 seeds failed.

## Options

| Option | Result |
|---|---|
| Keep finishes for 10 minutes, accept them late, and don't damp them | None of those 500 seeds failed. But nothing orders a finish and a later crash, or outlives the ingress. |
| Flood a word for every source, as takes are | Not built. Each start would cross all 1,770 links of a full mesh of 60 relays, and each link would open with every source. |
| **Send each word down its ingress's tree, and open links with the words of sources that have gone** | Chosen. A change crosses 59 links, as its record does. |

## The design

A word has a generation and a fate: live, lost or finished. It also keeps the source's last useful health record, for publishers that restart. Only an ingress writes one. The higher generation wins, and in a tie the unfinished one.

- **A name may be connected twice,** as during a move. The word belongs to the later connection, so the loss of the dead one says nothing.
- **An ingress that restarted, or was cut off, may write too low a generation.** Words carry their age, and their connection's. If one that would win tells of an earlier connection than the ingress's own, it writes its word again above that. Ages only err towards "later", so two ingresses cannot both do so.
- **Who replaced whom is a fact too.** The newcomer's ingress marks the word that it replaces. Before, each relay guessed by the order in which it heard.
- **Relays of protocol 5 pass no words on.** An update of records is therefore marked if its words came with it. A relay that gets an unmarked one writes the words itself, and it exchanges rosters with such peers as before.

## Namesakes

An independent check found three bugs with one cause. Which of two connections had the last word went by when they began, and by a guess that the earlier one was dead. The missing fact is when each last brought frames.

- A word says when its connection is last known to have been alive, and a loss since when it was silent. One rule, `Word.covers`, decides at both ingresses whether a finish stands for the other connection.
- An ingress keeps a finish or a loss that gave way to another's word, and judges it again when that one ends. With finishes alone kept, 66 of 2,500 new stories gave a false `ended`. With both, none did.
- Once a third relay could fail too, 11 of 10,000 failed. In most, a word had waited in a paused relay's socket and so seemed later. A copy that dates a finish or loss a second earlier is now news, and is flooded. In the rest, a damped source's loss was dated by the end of its damping.

Times still could not tell a publisher that had moved from a second process. So each publisher now states a random id, which its words carry, and any other connection is a process of its own. A finish covers its own process's connections whenever they come, and another's only if that had been silent.

The rule by times stays for the moved connections of c47ae07b's publishers, which state no id. Without it, one that left a paused relay and then finished would get `unavailable`. Silence stays too: a process that crashed with its connection open must not keep its successor from ending the channel. So the id deleted less than was hoped. Protocol 6 has one bit for it, so a word that passes an older relay goes by times too. A first version let it cover only silent connections, and on real processes a publisher that left a paused relay then got `unavailable` across an older one.

Health records were not used as the sign of life. They change only every ten minutes, and show a stall seconds late.

## What failed on the way

- A source that came back at the same ingress still counted as a newcomer, and replaced its lost partner. The existing tests caught that.
- An ingress did not write its word again if the older one came from a relay that already had the new record. That gave a false `ended` in 5 of 4,000 random stories.
- Once the stories had moves that leave a dead connection behind, 4 of 1,000 failed. A source that returned to its dead connection's relay did not take its word back, and a dead connection could win a tie. A relay now also answers a losing word with the winner, so that its writer hears of it. Then 6,000 fresh stories passed.
  Story 10203 still gives `unavailable`: a word waited 8 s in a paused relay's socket, which made its dead connection seem the later one.
- A word for which a channel had no room was flooded all the same, and circled for ever.
- Requiring a word of every listed source: see [the partner that reconnects](bugs/ended-while-a-partner-reconnects.md).

## Checks

Every simulated run now ends with all sources finishing, some after quick restarts and some while a relay is paused or dead. No viewer may get `ended` before the last, and all must within 10 s.
`go test ./internal/core/route -run WhateverItMissed -stories N` plays stories in which sources move, crash and finish during faults, and compares every relay's answer with the truth.
`-run StandsForANamesake` does so for one name at two relays, with flaps, dead connections and cuts.

## Cost

Each relay keeps a word for each source, and for an hour after a channel's last. Health records in words take at most 16 MiB.
The closing story makes the simulator slower: in three alternating runs on a busy machine, 100 seeds took 6.9, 8.3 and 7.6 s of CPU, against 5.1, 5.2 and 6.3 s before.

## The details at 85d7d45d

The manual gives only the outline of these.

**When a channel has ended**

Each ingress tells the mesh its sources' *last words*: live, lost or finished. Relays exchange them whenever a link opens, so one that was paused, cut off or restarted gives the same answer as the rest.

| What holds back the end | Until |
|---|---|
| A lost source, which disconnected without finishing | It returns under its name at any relay, or is taken out of the line-up. Without a line-up, a new source also replaces it. So does any source that starts after the channel has had none for a minute. |
| A source whose ingress is unreachable | It returns under its name. The other ways count once that relay is back, or is out of the mesh file. |
| An unreachable relay that the [line-up](../docs/line-up.md) lists for one of the sources | It returns, or is taken out of the line-up. |
| Any relay that is missing or has drained, if no line-up lists the channel's sources | It returns, or is taken out of the mesh file. With no mesh file, an hour at most. |
| A source at a relay that this one's mesh file lacks | It finishes, or that relay goes out of reach. |
| A partner that a hitless publisher remembers, after every relay has restarted | The partner returns. |
| A listed source that has never connected | The viewer's relay has run for 45 s. |

A name may be connected at two relays. A hitless publisher's finish stands for all of its own connections, and any finish for one that has been silent for 2 s. Any other's loss holds back the end.

To clear a lost source by hand, publish under its name and exit cleanly.

A viewer who subscribes more than 4 s after the end, or after a relay has gone missing, is waiting for the next programme, and gets `unavailable`. One who had been watching, and was away over the end, gets `ended` for an hour. The libraries say which they are, and when they last had a group, so that an earlier programme's end is not taken for theirs. [Other clients can too](../docs/moq-lite.md#viewers).
