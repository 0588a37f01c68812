# Keeping the budget for a viewer on a slow line

**Problem.** A stock client has no age check, so the relay must not finish a group that will arrive late. But a write returns when the
kernel has the bytes. Capping unsent data does not help with what sits in the peer's receive buffer or a proxy, which can be seconds.

| Option | Outcome |
|---|---|
| A write deadline alone | The FIN is in the buffer with the rest, and cannot be taken back. |
| Estimate the line from earlier groups | Wrong for a joiner, and for the first group after the line slows. One breach is a failure. |
| Send a QMux ping behind the last frame, and the FIN only after its answer | Chosen. The FIN then crosses an empty line. It costs a round trip, which a stock player does not feel, since it uses frames as they come. |

Our libraries wait for the FIN and check ages themselves, so they skip the round trip while their last group took under a quarter of the slack.
QUIC has acknowledgements in place of the ping; see below. They show a slow line, but not an application that lags its own QUIC stack.

## What went wrong on the way

- **Piling up.** After giving a group up, the relay wrote the next behind its bytes. In a seeded test with a changing line, one viewer never
  got another group. The next group now waits for a ping behind its header.
- **Silence.** A stock viewer on a line of 0.4 times the bitrate got only resets for 44 s, against P4 (`scenarios/faults/viewers.yaml`). It now
  gets `unavailable`, and the channel is announced anew to it alone, because that is the only thing that makes the stock player retry.
- **The signal was late too**, at 10.1 s, behind a doomed group. The wait for the clogged line shows its speed, and a group that would hold
  the signal up is no longer started.
- **A group sent again after a cut** skipped the ping, since the line had looked quick frame by frame, and arrived 4.10 s old. A cut now clears that trust.
- **20 ms for the last mile** was too little for joiners on a busy machine (4.02 s and more). It is 50 ms, and a joiner's first group needs 150 ms more.
- **A backlog is not a verdict.** A viewer with a large budget makes the core deliver groups too old for the others. Counting two such groups
  as "too long" would have ended subscriptions after any outage; they must now last a second, and six since the last good group.
- **The signal was still late**, at 10.39 s in every run, behind groups written to a line of unknown speed. A stock viewer's first group, and any after
  a failure, now begins with an eighth that is timed. That costs a join one round trip.
- **A ping for each group** held a stock viewer to one group a round trip, which loses most of a sound track with 20 ms groups. Such groups now share a ping.
- **Skipping a group by the clogged line's speed** broke streaming, where the line holds more than the last write. It was wrong for whole delivery too.
  A line that stalled once for 3 s looked slow, so its viewer lost a second group, and a stock viewer was told `unavailable`. That signal came 5.06 s after
  the last group in a 30-minute run, which pointed to the rule. An eighth of the group is now timed instead. With 40 stock viewers paused three times
  for 2.5 to 3.5 s, signals went from 6 to 0 and groups from 906 to 930. Really slow lines (`faults/viewers.yaml`) got 3,257 groups, against 3,258.
- **A slow answer passed for a slow line.** After a lost group, a ping that took 50 ms over the round trip was read as a line that had been busy all along. Every later
  group was then given up unsent, until the viewer was told `unavailable`. A mark sent with the reset now says whether the line is clear, and a trial that predicts a late group
  is checked against a bare ping.
- **The FIN queued behind another track.** Up to 128 KB of it can follow a ping, and the allowance for that (what the group itself took) was a guess:
  stock viewers of two tracks got groups 6.3-9.6 s old in `scenarios/faults/mixed.yaml`. Sending one track at a time would cost a round trip for each, so
  a recorder of 40 tracks could not keep up. Now a second ping follows only if large writes came after the first, and they wait for it. Groups shorter
  than two round trips are left out, since the others would wait half the time. So such a group can still be late behind a large one, on a line that
  needs its whole budget for 128 KB (260 kbit/s).
- **A joiner's doomed first group made its second late**, on a line of 1.3 times the bitrate. With under five eighths of a group's length left, an eighth
  now goes first and is timed. The worst join in `scenarios/fanout/lines.yaml` went from 3.1 s to 2.0-2.1 s.
- **Doubt about ages took 500 ms from every group** in an edge's first seconds, where that line has 400 to spare: 3-10 joiners of 40 skipped. It now
  applies only to a group that starts out late.

## On a starved relay

Stock viewers of a crowded relay that hardly ran were told `unavailable`, then `overloaded`, and had nothing for 9 s or more. A log of each signal's reason showed that about half blamed
the viewer's line, on loopback. Every trial and every confirmation waited out the relay's own pauses, and a lost group brought on more trials. The relay knew that it was starved, and how quick the line had been.

The edge ran 3% of the time for 14 s, under 450 library viewers who could leave and 400 stock ones, each with two tracks, on three cores. Each option adds to the second row.

| Option | Stock viewers' groups, % | Signals | Longest gap, s |
|---|---|---|---|
| Before, six runs | 90, 80, 81, 80, 88, 89 | 0, 64, 176, 4, 1, 16 | 7.1 to 11.1 |
| The seat is kept, a quick line is not timed, and the signal waits 2 s longer | 85, 92, 64 | 5, 0, 23 | 5.5 to 11.1 |
| And no group is confirmed | 99, 95, 100 | 0, 0, 0 | 3.5 to 5.5 |
| And that, with stock viewers' turns first ([patch](stock-first.patch)) | 94, 89, 62 | 0, 0, 155 | 4.8 to 14.6, the last while the load ran late |
| **And only a group that is 300 ms late goes unconfirmed** | 90, 91, 97 | 0, 0, 0 | 5.3 to 5.7 |

The third row delivers most, but a relay that runs a quarter of the time also counts as starved, owes every promise, and could keep none of P3 for a line that slowed. The chosen one
takes that risk only where the group would probably be lost. It also counts a line as quick if either of its last two groups was, since the last may have met the first pauses.

The refusals were rare in these runs: 2 in one before, and none after. The seat is kept and handed over, where waiving the limits would have let a crowd back into a relay that had filled meanwhile.

## Order and age on QUIC

**Problem.** Streams are repaired independently, so one lost packet lets a group finish before the last. And a write returns when the bytes are in packets,
which a deep queue may hold for a second. Both need to know what the viewer has acknowledged, and quic-go has no call for that. A stream's context ends at
`Close`, not at the acknowledgement.

| Option | Outcome |
|---|---|
| A pause of three round trips between FINs | A second loss outlasts it, and it does nothing for age. |
| Follow packets and acknowledgements through the qlog tracer (commit 97a81ec, `quicmux/ledger.go`) | Correct, and public. But the library then allocates events for every packet: 11-22% fewer viewers a core, of which our own code was 3 points. |
| The tracer for stock clients only | Not built. It is chosen before the ClientHello is read, and browsers are stock clients. |
| Read the stream's private fields, and poll while waiting (`quicmux/peek.go`) | Chosen. Nothing for each packet. It ties us to the library's insides, so its tests run the real library under loss. A public call upstream would replace the file. |

| `bench/fanout --subjects quic`, viewers a core, in turn | Tracer | Other |
|---|---|---|
| Against no acknowledgements at all, on a busy machine | 805, 695, 802 | 1,030, 879, 995 |
| Against private fields, on a quiet one | 563, 615, 578 | 658, 692, 601 |

| `bench/lastmile`, stock clients, 40 ms round trip: QUIC; WebTransport | Pause (one run) | Acknowledgements (three runs) |
|---|---|---|
| Overtaken, of 6,000 groups of 100 ms after a backlog of eight, 3% loss | 16; 22 | 0; 0 |
| Overtaken, of 4,900 groups of 20 ms, 3% loss | 22; 14 | 0; 0 |
| Finished over budget, on a line of just the bitrate with a queue of 1 s | 29 of 29; 36 of 36 | 0; 0 |

A fourth run, at a load average of 378, counted 7 of 12,000 and 2 of 40,000 as overtaken. The benchmark allows readers 5 ms to be scheduled, so it cannot say
whether those were on the wire.

One FIN a round trip would lose a sound track with a group a frame. So groups whose frames are all acknowledged finish together, in one packet, which
arrives or is lost as a whole. At first the batch could end with a group still in flight; the library sent that one's FIN first, since it was already in its
queue, in 20 of 200 runs of the test. What remains is a batch that straddles two packets because another stream's tail nearly fills the first, and then loses
that packet. The price is the FIN of such short groups, which comes about 70 ms later at a round trip of 40 ms. Our libraries wait for the FIN and sort groups
themselves, so they are spared it.

A FIN that waits for every byte would cost a small group a packet each way. It goes at once if a line of 64 kbit/s would carry what is owed in time, and a
reset at the deadline stops the repairs if the line has died.

**Over TLS** groups were never out of order. The drill read each stream on a goroutine of its own, and now asks the session in which order the FINs came.
The round trip that had spaced out a backlog for its sake is gone.

## Packets

`go run ./bench/lastmile`: packets towards and from one viewer for a 5 KB group every 2 s. The least possible is 4 and 1.

| | Before | After | What is left |
|---|---|---|---|
| TLS, library | 4.2, 1.4 | the same | Keep-alives and the clock probe |
| TLS, stock | 5, 3 | the same | The ping before the FIN, which P3 needs |
| QUIC | 7, 3 | 4.1, 1.2 | |
| WebTransport | 8, 3 | 6, 2 | The FIN, since its library has no write that doesn't wait; the Go client's stream credit |

On QUIC a write returned only after the last packet had left, so the FIN took another; small groups are now queued whole. The rest was stream credit after
every group, and keep-alives between groups. WebTransport's stream header left alone unless the first write was small enough to join it.

## The details at 85d7d45d

The manual gives only the outline of these.

**Viewers**

A subscription starts at the newest whole group, or at the first fresh one from its start group. On QUIC it waits for the next if the newest has under 5/8 of a period left of its budget.
