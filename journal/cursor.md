# What a viewer is sent, as a pure state machine

## The problem

The sender decided and blocked in the same functions. It had four send paths, six ways to time a line, which filled a dozen fields, and read the clock all through. It could be tested only inside a whole hub.

## The design

Package `cursor` takes the track, the time and each write's outcome, and returns actions. Package `send` carries them out.

| Before | Now |
|---|---|
| Four send paths | One `Parcel` and one `proceed`: let the line empty, try it, send the rest |
| Three trials, with padding, first frames or a second copy's | One trial, with a part's size, a number of steps and a bias |
| The line's time, pace, padded pace and best rate, each measured in its own way | The latest pace and the best, from confirmed writes |
| Four excuses for not confirming, in three files | One list, in `needsConfirming` |
| Tests of the session and the delivery, all through | A `Contract` |

**Not done.** A confirmation is still a write that blocks its goroutine, though no decision does. Acknowledgements as events would cost a ping for every write on TCP, and a new call in every transport.
The hold stays in the relay, since released libraries have none of their own. With both kept, and every case that the tests hold to, the code is no shorter than it was.

## Is it the same?

The package's tests passed unchanged; one failed at first, and showed a slow answer being remembered as a slow line. In the virtual world, with eight seeds each (two of `port` and `port-crowd`):

| Scenario | Runs with a breach, before and after | Groups skipped | Viewers who froze |
|---|---|---|---|
| `lines/early-fault`, a known issue | 8, 8 | 2, 0 | 1, 1 |
| `lines/lossy` | 4, 0 | 6, 0 | 4, 1 |
| `lines/lossy-move` | 0, 0 | 0, 0 | 0, 1 |
| `lines/narrow`, `several-tracks` | 0, 0 | 0, 0 | 0, 0 |
| `lines/narrow-move` | 0, 1 | 154, 157 | 26, 24 |
| `fanout/lines`, at 1.3 times the bitrate | 5, 5 | 22, 22 | 1, 1 |
| The same, streaming | 0, 0 | 14, 14 | 74, 74 |
| The same at twice the bitrate; with stock viewers | 0, 0; 3, 3 | 0, 0 | 0, 0 |
| `fanout/port`, `port-crowd` | 0, 0 | 0, 0 | 27, 0 |
| `faults/viewers` | 0, 0 | 0, 0 | 52, 52 |

The new breach in `narrow-move` was traced: the relay took the viewers' lines for its port, and their turns waited 1.3 s. Other changes lie between the two builds, so the gains are not this one's to claim.

The machine's own sweep draws a contract, a line and a failover, at 6,000 seeds a second. It found [one old fault](bugs/unconfirmed-second-copy-is-over-the-budget.md).

On real processes, `lossy` and `several-tracks` held on both builds, in one run each. `fanout/lines` froze nobody in four runs each, but breached P2 in three with the cursor, and in none before.
Looking for the reason found two older faults:

| Fault | `fanout/lines` in the world, eight seeds: groups skipped, runs with a breach |
|---|---|
| Neither fixed | 22, 5 |
| A second copy that fitted was confirmed, only to time the line, and missed the earlier deadline that this has | 22, 5 |
| And a head start's frames went in front of a held end | 12, 4 |

With both fixed, four real runs of four held, and each skipped 1 group, where both builds had skipped 3 to 5. Timing the line by batches alone, as before the cursor, changed nothing in four more.
[What is left](bugs/second-copy-just-misses-on-a-tight-line.md) is a copy that is judged to fit, and just misses.

## The copy before TLS

QMux copies a payload behind its header, and `crypto/tls` copies it again. [The patch](cursor-no-copy.patch) gives the header a TLS record of its own, and seals the payload from a buffer that all viewers share.

| Viewers of 3 Mbit/s a busy core, on 2 cores, side by side | Three runs |
|---|---|
| ae1f77f5 | 3,284, 3,327, 3,226 |
| With the cursor | 3,143, 3,293, 3,478 |
| And without the copy | 3,401, 2,915, 3,311 |

No gain showed, so it stays out. The machine was overloaded, and every build refused some of its viewers, so a few percent could be hidden.
It also voided five of six runs of `bench/capacity 2 tls 4000 400`. In the calmest pair both builds admitted all 4,400, and then froze most of them. Eight cores were not measured.
