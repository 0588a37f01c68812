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

The new breach in `narrow-move` was traced: the relay took the viewers' lines for its port, and their turns waited 1.3 s. Other changes lie between the two builds, the world's TCP among them, so the gains are not this one's to claim.

The machine's own sweep draws a contract, a line and a failover, at 6,000 seeds a second. It found [one old fault](bugs/unconfirmed-second-copy-is-over-the-budget.md).
