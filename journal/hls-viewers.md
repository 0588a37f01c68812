# HLS viewers in drills

## The problem

No drill counted an HLS player, though most of an audience has one. A browser costs a core for a few players and runs only in real time, so a crowd needs a model.

| Option | Verdict |
|---|---|
| gohlslib's client | Not built. It has no steering, and paces samples where a player has a buffer. Its parser is used. |
| Judge segments' arrivals as groups are judged | Not built. A player asks every 2 s and holds 4 s, so arrivals say neither that it froze nor that the relay was late. |
| **A playhead, fed by each player's own timers and retries** | Chosen: `internal/check/drill/hlsplayer`. It is a function of arrivals, so it needs no goroutine and runs in virtual time. |

Relays serve only CMAF, so a channel that HLS viewers may watch has its frames in fragments, with a catalog. Its other viewers get those too. A viewer walks the boxes and checks every byte of the frames, but not their timestamps.

## What the judge asks

- **P1:** each segment is one whole group of one source, and later than the last. A playlist parses and only grows, a number keeps its path at every relay, and a URL has one body for all the viewers of a process.
- **P2:** a playlist that is asked for 3 s after a fault has a group that ended after it. A freeze ends within 3 s, and a failover skips one group at most. Sound that is replaced by silence is skipped.
- **P3** does not bind HLS. The report gives the delay instead.
- **P4:** a gap or a 503 is a signal only if it is true. At first a false one was a breach, as for other viewers, but hls.js takes a gap as its cue to change relay and loses nothing.

## Against the real players

`test/interop/hls-model.test.ts` starts a model beside each page of hls.js 1.7.5 and Shaka 5.3.8, at the same point in a group. These are the seconds that were left in the buffer at worst, and below 0 the seconds frozen.

| Fault | hls.js | Its model | Shaka | Its model |
|---|---|---|---|---|
| The source dies | 4.2 | 4.0 | 3.7 to 4.0 | 3.1 to 3.3 |
| The relay crashes | 3.8 | 3.6 | 1.9 | 2.5 |
| It goes silent | -5.9 | -6.0 | -7.4 | -7.9 |
| The same, tuned | 2.3 | 2.1 | 2.5 | 2.6 |
| An outage of 9 s, run once | -3.4 | -3.5 | -5.8 | -4.9 |
| One of 20 s, run once | -14.4 | -14.6 | -14.0 | -14.9 |

At three other points in the group, hls.js and its model were within 0.5 s of each other, and Shaka and its model within 2.1 s.

The first model had three things wrong about Shaka. Once out of the playlist it goes on from the first segment, and not from where it would start: the model skipped 6 to 8 s for its 2. It looks for a new segment only once a second. After gaps it keeps its delay, where the model resumed at once and froze again.

**Where the model is kinder than Shaka.** It reads no dates, and so played through [a bug in them](bugs/backlog-makes-hls-dates-go-back.md) that stopped Shaka. If Shaka's relay went silent with a segment asked for, it was still stopped 24 s later in both of two pages: by its retry that segment was 15 s old, and it did not get it from the neighbour.

**Not modelled:** parts and blocking reloads, a choice of renditions, a steering manifest that is fetched, and HTTP/2. Shaka bars a host's name, and the model its name and port.

## What it found

In virtual time, with `scenarios/hls`, over five seeds for those that fail and three for the rest. The delay is 6.8 to 7.4 s at the median.

| Scenario | Result |
|---|---|
| `sources`, `edge-crash`, `edge-drain`, `edge-silence` | Nobody froze or skipped. In 2 of 14 further seeds of `edge-crash` one Shaka froze, for 37 ms in the first: it had just missed a segment, and then waited before its retry. |
| `full-edge`, `bursts` | Nobody froze or skipped. The full edge kept 138 of 300 viewers waiting, at half of its port. |
| `rush` | The HLS viewers were unharmed, but 5 to 11 of the 36 others skipped, first with no fault. With library viewers in the players' place nobody did. |
| `edge-silence-defaults` | Every player at that relay froze, for up to 10 s, and 7 to 19 of about 50 skipped. |
| `edge-cut-off` | hls.js moved unharmed. Every Shaka stayed, dark. |
| `outage` | 2 to 5 of 96 froze once more, for up to 1 s, since hls.js resumes with one segment. |

On real processes, one run each of all but the last two gave the same verdicts. In `rush` 7 viewers skipped and 2 froze, one of them on HLS.

`faults/edge.yaml` with tuned HLS viewers is worse than any one of its faults: each bars a pathway for longer than the 22 s between them, and 78 of 80 froze.

## A reload that just misses a segment

The Shakas that froze at a crash all had 1.0 to 1.5 s in hand before it, where the others had 3 s or more. Their index had waited for a segment, so they reloaded just as each one came, and missed it by a few ms ever after. A failover to a later source does the same to a quarter of all players.

| Option | Verdict |
|---|---|
| `HOLD-BACK` of 7 s | Not built: a second of delay for everybody |
| Hold the index until a segment is 0.3 s old | Not built: it does nothing at a failover |
| **Hold a steered player's reload for up to 1.2 s, once its next segment is due by the timestamps** | Chosen. Shaka's least buffer with no fault rose from 1.0-1.5 s to 3.0 s, and the delay is the same. |

A player's first request at a relay is not held, which the age of its connection shows. When it was, a tuned Shaka that left a silent relay froze for 0.3 s, in one of ten seeds of `edge-silence`. That margin is thin anyway, 0.1 to 0.5 s, for those who joined while the channel had only three segments.

A held reload is also sent away as soon as the relay finds itself alone. Asking that only before the hold let a gap through, and Shaka skipped in 4 of 8 seeds of `edge-cut-off`. Asking only after it left 0.3 s in hand. Asking throughout leaves 0.7 s or more in 16 seeds, with no freeze.

After an outage hls.js still resumes with one segment, and stands at the failback: for up to 0.3 s where it was 1 s, in 4 to 6 of 96 players where it was 2 to 5. Other players' reloads are not held, since they survive no crash and a cache would pass the wait on.

## The comparison failed on a busy host

The fault came 0.3 s before the players' next reload. A stall of that length put a page or its model on the other side of the fault, with a segment more or less. A slow start also stays in a player's delay, and only stalls after the fault were counted. This is read from the timing of four runs that passed; the failure itself was not seen again.

The fault now comes 0.45 s from either edge of the time in which no player asks. The test measures where it fell for each, and how long each took to start. At first any difference within the sum of those voided the run. A start always takes 0.2 s or more, so that widened the limit of 0.8 s by half, and by 2 s more if the fault had missed its place.

Next the start was a correction with a sign, by which hls.js and its model were within 0.2 s in all 12 comparisons of two runs. But it had no bound, and a fault that missed its place voided a difference of one segment. Both are gone, and the verdict is the first version's again. Instead a page and its model that began over 0.4 s apart join again before any fault, up to three times.

## The details at 85d7d45d

The manual gives only the outline of these.

**HLS viewers**

An HLS viewer makes the requests of hls.js or Shaka, and keeps a playhead. It follows steering if the mesh is `public`. Its channel has one track, or a picture and then `audio`.

It *froze* if its playhead stood still, and *skipped* if that passed a group, where a perfect mesh would have spared it. The report gives each fault's least buffer and longest freeze, and the players' delay. Playlists may only grow, and a URL has one body (P1). A relay must list groups again, and a freeze must end, within 3 s (P2). P3 does not apply.
