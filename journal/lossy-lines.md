# Viewers and sources on lines that lose packets

## The problem

Drills gave viewers a perfect line. Between two machines at 80 ms and 1% loss, 3 Mbit/s viewers skipped over 90% of their groups on QUIC, and
on TLS too where the host's default was CUBIC. A sender that halves its window at each loss carries about 1.5 Mbit/s there, however wide the line.
Sources had the same fault in the other direction: of 36 groups, 0 to 7 arrived.

## TCP

The listening socket asks for BBR, and its connections inherit that at no cost each. The Go client asks when it dials.

Linux lets anybody choose BBR once `tcp_bbr` is loaded, but loads it only for a caller with `CAP_NET_ADMIN`. Debian builds it as a module.

| Option | Outcome |
|---|---|
| Give the relay `CAP_NET_ADMIN` | It could then reconfigure the host's network. No. |
| Tell operators to run `modprobe` | That was the state for links, and the default was wrong. |
| **The unit wants `modprobe@tcp_bbr.service`** | Chosen. A relay in a container, or started by hand, warns at start and names the remedy for the error that it got. |

The machines at hand have BBR built in. So an unprivileged relay on a host whose default is CUBIC was run, and a host without the module was not.

## QUIC

quic-go 0.67 exports a choice of two senders, NewReno and Prague. Both cut their window at each loss.

| Option | Outcome |
|---|---|
| A library moves to TCP when QUIC starves | Not built. It can't help a stock player, and a viewer has to skip before it knows. On the lines below, the sender that was built is quicker than TCP. |
| `apernet/quic-go`, a fork that takes a sender | Not built. It is four releases behind, and webtransport-go imports the original, so it needs a `replace`, which `go install` refuses and importers of `client` ignore. The module proxy served neither of two other forks. |
| A copy of quic-go and webtransport-go in this repository | Not built: 40,000 lines, and their security fixes, to keep by hand for one setter. |
| Several connections for each viewer | A stock player opens one. |
| **Our own sender behind quic-go's private interface** | Chosen. `transport/bbr` is a pure state machine, and `quicmux/congestion.go` puts it in place. |

Three things make that safe.

- **No race.** The limiter of `WriteWithLimit` runs on the connection's goroutine. One that allows no bytes is a way to run code there, and it sets the field.
- **No guess at the layout.** The interface names private integer types, so Go cannot implement it. Ours spells them as `int64`, and is stored only after reflection has
  shown the same methods with the same kinds. A program that imports `client` with a quic-go that differs keeps NewReno. A test on a lossy line in virtual time fails if ours does.
- **No lapse.** quic-go puts NewReno back when a client's address changes, so each large write checks for that.

If quic-go exports the interface, `congestion.go` shrinks to one setting.

### Where the sender departs from BBR

| | Why |
|---|---|
| It keeps a record for each moment of sending, not for each packet | A burst is up to 45 packets. |
| It infers that the application ran out of data, from a turn that went unused for 1 ms | quic-go doesn't say. |
| A round that loses over 5%, or has an ECN mark, sets the rate to what was delivered | The first BBR ignores both, and floods shallow buffers. |
| It drains the path to measure the round trip only after 15 s with no lull | A viewer has a lull after each group. The kernel's BBR was seen to stop in mid-group for 300 ms. |
| The window has 25 ms of room | With a round trip far under the delay of acknowledgements, the window would otherwise set the rate, and both would shrink. This is from the arithmetic, and was not tried without. |
| An empty pacer waits for a whole burst | Each acknowledgement would otherwise release two packets, in a system call of their own. |

Wrong guesses, caught in virtual time: bursts of 10 ms lost 3% at a 15 ms buffer, so they are 5 ms. Cutting by 0.7 a round, as CUBIC does, lost 29% of the packets
after a line fell to a twentieth, so the cut may reach a half. And the pacer took times to be positive, which under `synctest` they are not.

## Results

`bench/lines` between machines, with 1,500-byte packets, CUBIC as the default, and loss each way. Groups skipped of about 230, at 80 ms and 1%:

| | TLS | WebSocket | QUIC | WebTransport |
|---|---|---|---|---|
| Before: library; stock | 215; 215 | 214; 216 | 205; 205 | 200; 208 |
| After | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Stock viewers' lateness after, p99 in ms | 1,190 | 1,020 | 455 | 355 |

The stock `<moq-watch>` in Chromium on that line, over WebTransport: before, it lost the end of every group, decoded 172 pictures in 12 s and stood still for 1.3 s.
After, it decoded all, and its longest still was 41 ms.

`scenarios/lines/lossy.yaml` adds a rate of only 12 Mbit/s, on one machine. Before libraries were sent bytes ahead it skipped nothing, but breached P2 three times. Since, two runs held every promise.
Seven of nine runs of it and its like, while the machine was overloaded, skipped groups, in step with the load's own lag. Those were put down to the emulated line, which is a process too.

Looking at a large run's three breaches of P1 on the wire found one more fault. A library is spared the ordering of groups that are shorter than two round trips, and a jammed port
can swell the round trip past 1 s. A test reproduced that, and groups of 500 ms or more are now always ordered. That it caused those three is likely, and was not confirmed.

### Stock viewers on TCP

On a line of just four times the bitrate, a whole group takes 0.5 s on the wire. A log of every write to 48 stock viewers showed where the rest goes. Their stream window is 256 KiB,
about two round trips of the line, and each loss holds it shut for one. With the round trip before the FIN, a group takes 750 ms at the median, 885 at p90 and 1,170 at p99. Few of the slow
ones had a timeout; some ended in BBR's probe of the round trip. The receiver's TCP window hardly counts, and BBR does not start slowly after a lull.

| Option | Outcome |
|---|---|
| A ping every half round trip, so that no loss waits for a timeout | Worse: 826 ms at the median. It kept BBR in start-up, which overflowed the line's queue. |
| No round trip before the FIN | About 70 ms sooner. But a line that collapses just then delivers a stale group. |
| **The same, only for a group on which the promise to resume may fail** | Chosen. With 40 viewers and a crash 20 ms into a group, four runs breached P2 3 times, against 10. |

A [head start](head-start.md) ended those three.

Two other faults cost a viewer groups with no failover:

- **A first trial times slow start.** Its 100 KB took 270-430 ms, which predicted up to 2.3 s for a rest that took 0.7. With one timeout more, on a channel that starts late, the viewer is told `unavailable`.
  A verdict that costs something owed now needs a second trial to agree.
- **BBR ends its start-up at a quarter to two fifths of the line's rate**, on one connection in some hundreds, and regains about half as much again with each group. One viewer lost three groups in a way that fits this.
  The relay now compares the kernel's pace with what the line has carried, and restarts BBR if it is under 0.7 of that. In about 900 connections that fired twice. In the first case the pace had been
  4.7 Mbit/s, and the next group took 720 ms. A collapse within a group is not caught until the next.

## Silent connections

Up to 4,096 connections that had sent no hello were held, each safe for 2 s, and the rest waited in the kernel. With 9,000 that came back when closed, a peer waited behind them for longer than it dials.
Now the oldest goes at once, unless it has bytes that the relay has yet to read, which is what the 2 s stood for. Would-be peers have a list of their own, and a relay that is out of files evicts too.

| Time to link under 9,000 silent connections, three tries | |
|---|---|
| Before | not in 8 s, not in 8 s, 5.6 s |
| After | 0.04, 0.04, 0.03 s |

`TCP_DEFER_ACCEPT` was not tried: one byte defeats it.
