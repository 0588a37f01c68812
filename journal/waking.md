# What a relay does when it wakes

In the run of [one region at full density](scale.md#one-region-at-full-density), an edge and a gateway were each paused for 7 s. For 6 s after waking each used
most of its eight cores. The gateway sent 124,000 packets in the first 2 s, and received 1,200. Its viewers had moved long before.

## The cause

Viewers on TCP cost little: the kernel keeps their FINs. Those on QUIC had sent their close into a socket whose buffer was full, and 38,000 packets were dropped there.
The idle timeout of 5 s should have ended them on waking. It did not, for two reasons:

- quic-go looks at the keep-alive before the timeout. It sends one, and the first packet that asks for an answer starts the timeout afresh. Some 15 probes follow.
- An acknowledgement that waited in the buffer is timed when it is read, so it makes a round trip of the whole pause. The timeout is at least three probe timeouts,
  and became 22 to 24 s. That held up to two fifths of the viewers in the runs below.

Meanwhile they kept their seats, their turns and their signs of life, and the relay refused viewers who were really there.

## Options

| Option | Verdict |
|---|---|
| No keep-alives from the relay, so that the timeout comes first | Not built. Browsers send none often enough, so a viewer of a sparse track would time out. |
| After a pause, close those that don't answer within a second | Not built. Most probes go in that second, and a relay that is behind in reading would close live viewers. |
| Close every QUIC viewer after a pause of the idle timeout | Kept. They have timed out at their own end, or are about to. |
| That alone | A pause of 3 s cost as much as before: 28,000 packets, and a third of the sessions for over 10 s. |
| And close viewers who take notices after a pause of 3 s | Kept. They have moved by then, and one with nowhere to go dials again. A stock player might not, so it has the whole timeout. |

Measured with 1,500 library viewers on QUIC, whose process is killed 2.5 s into the relay's pause, on three shared cores; three runs of each in turn.

| Pause | Build | Sessions left 1 s and 8 s after waking | Packets sent in 8 s | CPU in 8 s, with a scrape each second |
|---|---|---|---|---|
| 7 s | Before | 1,468-1,500 and 4-586 | 28,000-33,000 | 2.0-2.4 s |
| 7 s | After | 0 | 6,800-9,400 | 0.5-1.0 s |
| 3.3 s | Before | 1,500 and 0-258 | 31,000-33,000 | 2.2-2.8 s |
| 3.3 s | After | 0 | 8,200-9,800 | 0.8-1.0 s |

In an earlier set at 3.3 s, on cores that were overloaded, one run of three closed nothing. The relay did not log its pauses then; a stop signal that took effect
late would explain it, and that was not shown. A pause of under 3 s is unchanged. None of this has been measured at 25,000 viewers.

## Wrong guesses

- That the port's rate was cut in the storm, and took its 30 s rest to recover. The packet counts pointed elsewhere; the rate itself was not recorded after the pause.
- That the waking relay was why 800 viewers stayed dark for 30 s in that run. They were on TLS, and the other relays were refusing for want of open files.
  That is inferred from the logs, and not shown.
