# A viewer of several tracks skips a group when it moves on a modest line

**Open.** The cause is not known.

**Found by** a tester who read the fix for [a move taken for a jam](a-viewer-of-several-tracks-takes-a-move-for-a-jam.md).

**How it shows.** `hitless drill scenarios/lines/several-tracks.yaml` breaches P2. Eight viewers take four tracks of 400 kbit/s as whole groups, on lines of 8 Mbit/s and 60 ms.
When their relay pauses, they ask the next 1.2 s before the group's deadline, but the first group that it brings is the one after.

| Library | Relays | Groups skipped, of about 730 |
|---|---|---|
| Released | Released | 13, 15, 20 |
| Released | Current | 29, 31 |
| Current | Released | 24, 27 |
| Current | Current | 35, 37, 44, 45 |

With one track of 1.6 Mbit/s nobody skips. With the default delivery nobody does on lines of 20 Mbit/s, but on 5 Mbit/s even viewers of one track do.

**What was tried.** Relays of seven commits since the release showed no clear step, in one drill each. The virtual lines of `client`'s tests, which have no slow start, do not show it.
