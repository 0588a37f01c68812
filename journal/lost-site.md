# Where the time goes when a site is cut off

The one real run of `scenarios/scale/tenth-size-site.yaml` skipped 977 groups and froze 6,654 viewers. Each surviving relay had only about 500 viewers to take. This is what its records show.

| Since the cut | What happened |
|---|---|
| To about 0.45 s | The links fell quiet, and the relays advised a move. This time is inferred from the next row. |
| To 0.65 s | The library waited 200 ms for its successor's alarm, which can't come while the relays hear each other. |
| To 0.85 s or later | At 2,500 viewers a relay, another site may be dialled 8 ms before the successor may be asked. A timer that is late by that much picks the successor, which is cut off too, and gives it 200 ms more. Of 15 frozen viewers' stories, 10 fit that. |
| To 1.1 s | The handshake, over 80 ms. |
| To 1.2 s | The request and the group, mostly in 0.1 to 0.2 s. |

- **The survivors were not the limit.** They peaked at 1.8 to 3.4 of 4 cores and dropped no packet, in the 12 that were read. Three fifths of the harm was on the hottest channel, which they all carried.
- **The lost site's relays were full**, at about 3.3 cores and 0.5 withheld, from 0.7 to 1.3 s. They were taking each other's viewers, whom they could not serve.
- **The load was a limit too.** Its busiest machines used 6 to 6.7 of 8 cores, and their hosts withheld up to 4.3. Its timers were late by up to 612 ms. It made 36,626 dials for 23,250 moves.
- **Nobody elsewhere froze or skipped.** Every harm in the record belongs to a viewer of the lost site.

## In the world

[One site of 7,500 viewers](lost-site.yaml), cut at the worst moment, with no limit on the viewers' own CPU. One seed a row.

| The library | Hit p50, p99, max in ms | Skips | Froze | Dials |
|---|---|---|---|---|
| As it is | 285, 1125, 1202 | 0 | 73 | 9,047 |
| Asks no neighbour for 900 ms | 320, 1125, 1156 | 0 | 106 | 9,435 |
| That, and dials another site at once | 247, 910, 1169 | 0 | 1 | 9,596 |

So the skips probably came from the starved load, but the library's own waits already use the whole margin.

Neither change was kept. The same advice comes from a relay that alone is cut off or starved. Its successor is then the right place, and a crowd's dials are the [storm](storms.md) that the waits prevent.
The missing fact is the relay's: it hears its neighbours, and none of them has a path. The advice should carry that, and only then should the library act as in the last row.
That has [since been built](bugs/a-lost-sites-crowd-resumes-late.md#with-a-fixed-age).

## On real machines again

Both runs had 60 relays of 4 cores, on machines that were not chosen, with `--egress 1000Mbit`. The cut takes about a second to reach every machine.

| Build | The lost site's 30,000 viewers had | Result |
|---|---|---|
| efa49d27 | 48 cores | **Void, twice over.** I made the cut 2.8 s after the judge's time, and the movers' handshakes stalled the load for up to 1.4 s. 5,962 groups were skipped and 14 viewers froze, or 7,323 and 301 with nothing set aside. P2 and P4 were breached. |
| 74c08080 | 160 cores | Valid. **The cut made nobody freeze or skip,** and the movers' hit was 775 ms at p99. **P2 was breached 50 times**; the one that was read came 5 ms late, counted from when the cut was ordered. 35 s later one machine of the load stalled in another site, and **48 groups were skipped** there, or 256 with 59 freezes with nothing set aside. |
